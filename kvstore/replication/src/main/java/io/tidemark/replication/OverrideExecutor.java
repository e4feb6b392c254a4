package io.tidemark.replication;

import com.google.common.collect.Sets;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.rejoin.LossDeclaration;
import io.tidemark.replication.rejoin.MemberStates;
import io.tidemark.replication.rejoin.OverridePlan;
import io.tidemark.replication.rejoin.RejoinGate;
import io.tidemark.replication.transport.PeerCaller;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out one replica's part of an operator's override. Thread-safe. */
final class OverrideExecutor {
  private static final Logger logger = LoggerFactory.getLogger(OverrideExecutor.class);

  private final GroupId group;
  private final RaftNode node;
  private final RejoinGate gate;
  private final PeerCaller caller;
  private final Duration callTimeout;

  /** A repeated reset of the voters would restart the election timer before it expires. */
  private @Nullable OverridePlan appliedPlan;

  OverrideExecutor(
      GroupId group, RaftNode node, RejoinGate gate, PeerCaller caller, Duration callTimeout) {
    this.group = group;
    this.node = node;
    this.gate = gate;
    this.caller = caller;
    this.callTimeout = callTimeout;
  }

  /** See {@link Replica#continueAfterLoss}. */
  synchronized void applyOverride(LossDeclaration loss, Consumer<String> lossRiskListener) {
    Optional<OverridePlan> newPlan =
        OverridePlan.createPlan(
                node.getName(), loss, collectStates(loss), gate.listAwaitedMembers())
            .filter(plan -> !plan.equals(appliedPlan));
    if (newPlan.isEmpty()) {
      return;
    }
    OverridePlan plan = newPlan.get();
    boolean replacesQuorum = plan.resetsVoters() || plan.lostVoters().contains(node.getName());
    if (replacesQuorum && plan.newestLogId().getIndex() == 0) {
      throw new InvalidInputException(
          "cannot continue group %s without %s: the replica on %s is empty"
              .formatted(group, plan.lostVoters(), node.getName()));
    }
    plan.lossRisk().ifPresent(lossRiskListener);
    gate.excludeMembers(plan.lostVoters());
    if (plan.resetsVoters()) {
      node.resetVoters(loss.survivors());
    }
    appliedPlan = plan;
    logger.warn(
        "Group {} continues without {} by an operator's override: {}",
        group,
        plan.lostVoters(),
        plan.lossRisk().orElse("no committed entry is lost"));
  }

  private Map<String, MemberState> collectStates(LossDeclaration loss) {
    Set<String> peers = Sets.difference(Set.copyOf(loss.survivors()), Set.of(node.getName()));
    Map<String, MemberState> states =
        new HashMap<>(MemberStates.requestStates(caller, peers, callTimeout).join());
    if (states.size() < peers.size()) {
      throw new UnavailableException(
          "the override of group %s waits for %s, which may have the newest log"
              .formatted(group, Sets.difference(peers, states.keySet())));
    }
    states.put(node.getName(), node.getMemberState());
    return states;
  }
}
