package io.tidemark.restore.driver;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.ListMultimap;
import io.tidemark.api.UnavailableException;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.proto.ScannedFile;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which worker holds the records of which files, so that another can read them again if it is lost.
 * The proof of a restore rests on the first results, so a second read must find every file intact.
 * Thread-safe.
 */
final class ScanLedger<W> {
  /** The intact {@code files} of one request. {@code selection} is the rest of that request. */
  record Scan(ScanRequest selection, List<ScanInput> files) {
    ScanRequest toRequest() {
      return selection.toBuilder().addAllFiles(files).build();
    }

    /** Throws unless the response to {@link #toRequest} has delivered the same records. */
    void checkRepetition(ScanResponse response) {
      for (ScannedFile file : response.getFilesList()) {
        if (file.hasDamage()) {
          throw new UnavailableException(
              "cannot read the files of a lost node again: " + file.getDamage());
        }
      }
    }
  }

  /** Thousands of requests have the same ranges and lineages, which grow with the groups. */
  private final Interner<ScanRequest> selections = Interners.newStrongInterner();

  private final ListMultimap<W, Scan> scansByWorker = ArrayListMultimap.create();

  void recordScan(W worker, ScanRequest request, ScanResponse response) {
    List<ScanInput> files =
        IntStream.range(0, request.getFilesCount())
            .filter(index -> !response.getFiles(index).hasDamage())
            .mapToObj(request::getFiles)
            .filter(file -> request.getRangesCount() > 0 && file.getDeferredSampleCount() == 0)
            .toList();
    if (!files.isEmpty() || request.getJoinedBlocksCount() > 0) {
      var scan = new Scan(selections.intern(request.toBuilder().clearFiles().build()), files);
      synchronized (this) {
        scansByWorker.put(worker, scan);
      }
    }
  }

  /** Returns the workers with scans that are not among {@code liveWorkers}. */
  synchronized List<W> listLostWorkers(Collection<W> liveWorkers) {
    return scansByWorker.keySet().stream().filter(key -> !liveWorkers.contains(key)).toList();
  }

  synchronized List<Scan> listScans(W worker) {
    return List.copyOf(scansByWorker.get(worker));
  }

  /** Forgets a lost worker, once all of its scans are recorded for others. */
  synchronized void removeWorker(W worker) {
    scansByWorker.removeAll(worker);
  }
}
