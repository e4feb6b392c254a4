package io.tidemark.testkit.bench.lag;

import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.LedgerOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a lag benchmark.
 *
 * @param ledger the load of each client process
 * @param initialBytes the data that the regions hold before the task starts
 * @param flushInterval null for the default of a task
 * @param churn null for no churn
 * @param cloudStorage whether a proxy gives storage the latency and error rate of a cloud service
 */
public record LagOptions(
    ClusterOptions cluster,
    LedgerOptions ledger,
    long initialBytes,
    @Nullable ChurnOptions churn,
    @Nullable Duration flushInterval,
    boolean cloudStorage,
    boolean encrypted) {}
