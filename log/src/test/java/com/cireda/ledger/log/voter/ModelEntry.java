package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.LogPosition;
import com.cireda.ledger.log.format.proto.VoterSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An entry of {@link ProtocolModel}, and the log that ends with it. Compared by identity. */
final class ModelEntry {
  final int index;
  final long term;
  final LogPosition position;
  final List<Peer> voters;

  /** Not empty in a joint configuration. */
  final List<Peer> previousVoters;

  private final @Nullable ModelEntry parent;

  private ModelEntry(
      @Nullable ModelEntry parent, long term, List<Peer> voters, List<Peer> previousVoters) {
    this.parent = parent;
    this.index = parent == null ? -1 : parent.index + 1;
    this.term = term;
    this.position = Protos.toPosition(term, index);
    this.voters = voters;
    this.previousVoters = previousVoters;
  }

  static ModelEntry createEmptyLog(List<Peer> initialVoters) {
    return new ModelEntry(null, 0, initialVoters, List.of());
  }

  ModelEntry appendEntry(long entryTerm, List<Peer> entryVoters, List<Peer> entryPreviousVoters) {
    return new ModelEntry(this, entryTerm, entryVoters, entryPreviousVoters);
  }

  ModelEntry getPrefix(int lastIndex) {
    ModelEntry prefix = this;
    while (prefix.index > lastIndex) {
      prefix = Objects.requireNonNull(prefix.parent);
    }
    return prefix;
  }

  boolean containsEntry(ModelEntry entry) {
    return getPrefix(entry.index).equals(entry);
  }

  boolean isAfter(ModelEntry other) {
    return Protos.POSITION_ORDER.compare(position, other.position) > 0;
  }

  boolean hasMember(Peer peer) {
    return voters.contains(peer) || previousVoters.contains(peer);
  }

  boolean hasQuorum(Set<Peer> peers) {
    return isMajority(peers, voters)
        && (previousVoters.isEmpty() || isMajority(peers, previousVoters));
  }

  boolean hasAnyMajority(Set<Peer> peers) {
    return isMajority(peers, voters) || isMajority(peers, previousVoters);
  }

  VoterSet.Builder toVoterSet() {
    return VoterSet.newBuilder()
        .addAllCurrent(Protos.toAddresses(voters))
        .addAllPrevious(Protos.toAddresses(previousVoters))
        .setSeenAt(position);
  }

  private static boolean isMajority(Set<Peer> peers, List<Peer> voterList) {
    return voterList.stream().filter(peers::contains).count() > voterList.size() / 2;
  }
}
