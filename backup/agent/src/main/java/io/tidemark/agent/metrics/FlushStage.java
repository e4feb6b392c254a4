package io.tidemark.agent.metrics;

import io.prometheus.metrics.core.datapoints.Timer;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.Locale;

/** The stages of a flush. The sum of the first four is the agent's share of the checkpoint lag. */
public enum FlushStage {
  /** Resolves locks and closes a timestamp in every led group. */
  CLOSE,
  /** Reads and sorts the records of one segment. */
  SEAL,
  /** Compresses, checksums and encrypts one segment. */
  ENCODE,
  /** Stores one segment, including retries. */
  UPLOAD,
  /** The part of an upload in which the uploader waits for the rest of its upload group. */
  COMBINE,
  /** The part of an upload in which the uploader stores a combined object. */
  PUT;

  private static final Histogram DURATION_SECONDS =
      Histogram.builder()
          .name("tidemark_agent_flush_stage_seconds")
          .help("Duration of each stage of a flush")
          .labelNames("stage")
          .classicOnly()
          .register();

  /** Returns a timer that records its duration under this stage when it is closed. */
  public Timer startTimer() {
    return DURATION_SECONDS.labelValues(name().toLowerCase(Locale.ROOT)).startTimer();
  }
}
