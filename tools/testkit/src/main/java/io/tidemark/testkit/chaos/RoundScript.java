package io.tidemark.testkit.chaos;

import com.google.common.base.Splitter;
import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.text.Durations;
import io.tidemark.testkit.fault.Fault;
import io.tidemark.testkit.fault.FaultKind;
import io.tidemark.testkit.fault.Leaders;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;

/** The simultaneous faults of one round, chosen by the user instead of drawn. */
public record RoundScript(List<Step> steps) {
  /** One fault. {@code target} is a process name, or a name that {@link Leaders} resolves. */
  public record Step(FaultKind kind, String target, Duration duration) {}

  /** Parses faults of the form {@code KIND:TARGET:DURATION}, joined by {@code +}. */
  public static RoundScript parseScript(String text) {
    return new RoundScript(
        Splitter.on('+').splitToStream(text).map(RoundScript::parseStep).toList());
  }

  List<Fault> createFaults(UnaryOperator<String> targetResolver, Random random) {
    return steps.stream()
        .map(
            step ->
                new Fault(
                    step.kind(),
                    targetResolver.apply(step.target()),
                    step.duration(),
                    random.nextLong()))
        .toList();
  }

  private static Step parseStep(String text) {
    List<String> parts = Splitter.on(':').splitToList(text);
    if (parts.size() != 3) {
      throw new InvalidInputException(
          "invalid fault '%s'; expected KIND:TARGET:DURATION".formatted(text));
    }
    return new Step(
        FaultKind.parseKind(parts.get(0)), parts.get(1), Durations.parseDuration(parts.get(2)));
  }
}
