package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.etcd.proto.Member;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SelectedClusterTest {
  private static final long CLUSTER_ID = 0xab;
  private static final OptionalLong EXPECTED_ID = OptionalLong.of(CLUSTER_ID);
  private static final MemberIdentity SECOND = createMember(CLUSTER_ID, 2, 1L, 2L, 3L);
  private static final MemberIdentity THIRD = createMember(CLUSTER_ID, 3, 1L, 2L, 3L);
  private static final MemberIdentity FORKED = createMember(CLUSTER_ID, 1, 1L);
  private static final MemberIdentity GROWN = createMember(CLUSTER_ID, 1, 1L, 4L, 5L);
  private static final MemberIdentity FOREIGN = createMember(0xcd, 7, 7L, 8L, 9L);
  private static final MemberIdentity PROXY = createMember(CLUSTER_ID, 1, 0L);

  @Test
  void selectsTheExpectedClusterFromOneAnswer() {
    for (MemberIdentity stray : List.of(FORKED, GROWN, FOREIGN, PROXY)) {
      SelectedCluster cluster =
          SelectedCluster.select(List.of(stray, SECOND), 3, EXPECTED_ID, false);

      assertThat(cluster.strays()).containsExactly(stray);
      assertThat(cluster.containsMember(stray)).isFalse();
      assertThat(cluster.containsMember(THIRD)).isTrue();
      assertThat(cluster.satisfiesExpectation(OptionalLong.empty())).isFalse();
    }
  }

  @Test
  void refusesAnyStrayWithoutAnExpectedId() {
    for (MemberIdentity stray : List.of(FORKED, FOREIGN, PROXY)) {
      assertThatThrownBy(
              () ->
                  SelectedCluster.select(
                      List.of(stray, SECOND, THIRD), 3, OptionalLong.empty(), false))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining(stray.toString());
    }
  }

  @Test
  void waitsWhileOnlyAStrayAnswers() {
    for (MemberIdentity stray : List.of(FORKED, GROWN, FOREIGN)) {
      assertThatThrownBy(() -> SelectedCluster.select(List.of(stray), 3, EXPECTED_ID, false))
          .isInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void waitsIfTwoClustersWithTheExpectedIdQualify() {
    MemberIdentity grownFork = createMember(CLUSTER_ID, 1, 1L, 7L, 8L);

    assertThatThrownBy(
            () -> SelectedCluster.select(List.of(grownFork, SECOND), 3, EXPECTED_ID, false))
        .isInstanceOf(UnavailableException.class);
  }

  /** As behind NAT, no member advertises an endpoint of the URL. */
  @Test
  void needsMostEndpointsToAnswerIfTheMembersAdvertiseOtherAddresses() {
    var second = new MemberIdentity(SECOND.endpoint(), CLUSTER_ID, 2, SECOND.memberIds(), Set.of());
    var third = new MemberIdentity(THIRD.endpoint(), CLUSTER_ID, 3, THIRD.memberIds(), Set.of());

    assertThatThrownBy(() -> SelectedCluster.select(List.of(second), 3, EXPECTED_ID, false))
        .isInstanceOf(UnavailableException.class);
    assertThat(SelectedCluster.select(List.of(second, third), 3, EXPECTED_ID, false).strays())
        .isEmpty();
    assertThat(SelectedCluster.select(List.of(GROWN, second), 2, EXPECTED_ID, false).strays())
        .containsExactly(GROWN);
  }

  @Test
  void countsAnAddressThatTwoMembersOfAStrayAdvertiseOnce() {
    List<Member> members =
        List.of(
            Member.newBuilder()
                .setId(4)
                .addClientUrls("http://127.0.0.1:4")
                .addClientUrls("http://127.0.0.1:1")
                .build(),
            Member.newBuilder().setId(1).addClientUrls("http://127.0.0.1:1").build());
    List<HostAndPort> endpoints = List.of(FORKED.endpoint(), SECOND.endpoint(), THIRD.endpoint());
    var stray =
        new MemberIdentity(
            FORKED.endpoint(),
            CLUSTER_ID,
            1,
            Set.of(1L, 4L),
            MemberChannel.selectNamedMembers(members, 1, endpoints));

    assertThat(stray.namedMemberIds()).containsExactly(1L);
    assertThatThrownBy(() -> SelectedCluster.select(List.of(stray), 3, EXPECTED_ID, false))
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  void acceptsAMemberThatHasNotAppliedAnAddition() {
    MemberIdentity current = createMember(CLUSTER_ID, 1, 1L, 2L, 3L, 4L);

    assertThat(
            SelectedCluster.select(List.of(current, SECOND), 3, OptionalLong.empty(), false)
                .strays())
        .isEmpty();
  }

  @Test
  void acceptsAProxyOfATargetOnlyForTheSameClusterId() {
    assertThat(SelectedCluster.select(List.of(PROXY), 1, OptionalLong.empty(), true).clusterId())
        .isEqualTo(CLUSTER_ID);
    assertThatThrownBy(
            () -> SelectedCluster.select(List.of(PROXY, FOREIGN), 2, OptionalLong.empty(), true))
        .isInstanceOf(InvalidInputException.class);
  }

  /** Members 1 to 3 and 7 to 9 advertise the endpoints of the URL. */
  private static MemberIdentity createMember(long clusterId, int memberId, Long... memberIds) {
    return new MemberIdentity(
        HostAndPort.fromParts("127.0.0.1", memberId),
        clusterId,
        memberId,
        Set.of(memberIds),
        Sets.intersection(Set.of(memberIds), Set.of(1L, 2L, 3L, 7L, 8L, 9L)));
  }
}
