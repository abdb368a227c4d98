package com.cireda.ledger.log.raft;

import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.LogPosition;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides what a voter that may have lost writes is allowed to acknowledge and vote for. */
public final class VoteGate {
  private volatile @Nullable RecoveryTerms terms;
  private volatile boolean recovered;
  private volatile Set<String> excludedIds = Set.of();

  /** Sets the voters with which this one exchanges no entries and no votes. */
  public void setExcludedIds(Set<String> nodeIds) {
    excludedIds = Set.copyOf(nodeIds);
  }

  public boolean isExcluded(String nodeId) {
    return excludedIds.contains(nodeId);
  }

  void requireNotExcluded(String nodeId) throws IOException {
    if (isExcluded(nodeId)) {
      throw new IOException("voter " + nodeId + " is excluded until a witness has seen its return");
    }
  }

  /** Every set of terms is sufficient by itself, so the least demanding parts are kept. */
  public void offerTerms(RecoveryTerms offered) {
    RecoveryTerms current = terms;
    terms =
        current == null
            ? offered
            : new RecoveryTerms(
                current.minTerm(),
                Collections.min(
                    List.of(current.target(), offered.target()), Protos.POSITION_ORDER));
  }

  /** Ends recovery if {@code lastEntry} reaches the target. */
  public void checkCaughtUp(LogPosition lastEntry) {
    RecoveryTerms current = terms;
    if (current != null && lastEntry.getIndex() >= 0 && reachesTarget(current, lastEntry)) {
      recovered = true;
    }
  }

  public @Nullable RecoveryTerms getTerms() {
    return terms;
  }

  public boolean isRecovered() {
    return recovered;
  }

  long getMinTerm() {
    RecoveryTerms current = terms;
    return current == null ? 0 : current.minTerm();
  }

  public boolean mayVoteFor(LogPosition candidateLastEntry, long candidateTerm, boolean preVote) {
    RecoveryTerms current = terms;
    return current != null
        && (preVote || candidateTerm > current.minTerm())
        && (recovered || reachesTarget(current, candidateLastEntry));
  }

  private static boolean reachesTarget(RecoveryTerms terms, LogPosition lastEntry) {
    return Protos.POSITION_ORDER.compare(lastEntry, terms.target()) >= 0;
  }
}
