package io.tidemark.coverage;

/** Runs two independent computations, in any order or at once, and returns after both. */
@FunctionalInterface
public interface PairRunner {
  PairRunner SERIAL =
      (first, second) -> {
        first.run();
        second.run();
      };

  void runBoth(Runnable first, Runnable second);
}
