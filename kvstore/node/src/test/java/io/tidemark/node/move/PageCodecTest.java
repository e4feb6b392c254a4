package io.tidemark.node.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.node.proto.ImportPageRequest;
import org.junit.jupiter.api.Test;

class PageCodecTest {
  private final MovePage page = MovePage.newBuilder().setSequence(4).build();
  private final ImportPageRequest request = PageCodec.encodeRequest(new GroupId(1), page);

  @Test
  void refusesPageThatChangedInTransit() {
    var changed =
        request.toBuilder().setPage(page.toBuilder().setSequence(5).build().toByteString());

    assertThat(PageCodec.decodePage(request)).isEqualTo(page);
    assertThatThrownBy(() -> PageCodec.decodePage(changed.build()))
        .isInstanceOf(UnavailableException.class);
  }
}
