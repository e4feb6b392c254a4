package io.tidemark.agent.upload;

import io.grpc.Channel;
import io.tidemark.metadata.topology.Member;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The nodes with which an agent can combine its uploads.
 *
 * @param nodes returns the registered nodes without I/O
 * @param channels returns the channel to a node's agent
 */
public record RelayPeers(Supplier<List<Member>> nodes, Function<Member, Channel> channels) {}
