package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.replica.DigestHistory;
import com.cireda.ledger.server.scrub.Finding;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the peers have said about the digests of one open replica. A digest covers all earlier
 * commits, so agreement at an index is agreement at every lower one. Not thread-safe.
 */
final class DigestVotes {
  private static final int MAX_INDEX_COUNT = 256;

  private final DigestHistory own;

  /** Digests by commit index and peer. A replica that lags compares them once it gets there. */
  private final TreeMap<Long, Map<String, Long>> unchecked = new TreeMap<>();

  private final TreeMap<Long, Map<String, Long>> differing = new TreeMap<>();
  private final Map<String, Long> lastAgreedIndexes = new HashMap<>();
  private final Map<String, Long> firstDifferingIndexes = new HashMap<>();

  DigestVotes(DigestHistory own) {
    this.own = own;
  }

  /**
   * Adds the latest digests of every peer, which are empty for one that is unreachable. A
   * difference stays on record until that peer agrees again or is no longer among {@code
   * digestsByPeer}.
   */
  Finding addDigests(Map<String, Map<Long, Long>> digestsByPeer, int majority) {
    digestsByPeer.forEach((peerId, digests) ->
        digests.forEach((index, digest) -> putVote(unchecked, index, peerId, digest)));
    Map<Long, Map<String, Long>> reached = unchecked.headMap(own.getCommitIndex(), true);
    reached.forEach(
        (index, votes) -> votes.forEach((peerId, digest) -> checkVote(index, peerId, digest)));
    reached.clear();
    while (unchecked.size() > MAX_INDEX_COUNT) {
      unchecked.pollLastEntry();
    }
    while (differing.size() > MAX_INDEX_COUNT) {
      differing.pollFirstEntry();
    }
    firstDifferingIndexes.keySet().retainAll(digestsByPeer.keySet());
    return decideFinding(majority);
  }

  /** Whether any peer had this replica's digest at {@code commitIndex} or later. */
  boolean hasAgreementFrom(long commitIndex) {
    return lastAgreedIndexes.values().stream().anyMatch(index -> index >= commitIndex);
  }

  private void checkVote(long index, String peerId, long digest) {
    Long ownDigest = own.findDigest(index);
    if (ownDigest == null) {
      return;
    }
    if (ownDigest == digest) {
      lastAgreedIndexes.merge(peerId, index, Math::max);
      firstDifferingIndexes.computeIfPresent(peerId, (_, first) -> first <= index ? null : first);
      differing.headMap(index, true).values().removeIf(votes -> removeVote(votes, peerId));
    } else {
      firstDifferingIndexes.merge(peerId, index, Math::min);
      putVote(differing, index, peerId, digest);
    }
  }

  private Finding decideFinding(int majority) {
    for (Map<String, Long> votes : differing.values()) {
      for (Long digest : votes.values()) {
        if (Collections.frequency(votes.values(), digest) >= majority) {
          return Finding.OUTVOTED;
        }
      }
    }
    boolean isSettled =
        firstDifferingIndexes.values().stream()
            .max(Comparator.naturalOrder())
            .map(index -> countAgreeingReplicas(index) >= majority)
            .orElse(true);
    return isSettled ? Finding.NO_DIFFERENCE : Finding.UNDECIDED;
  }

  /** Includes this replica. */
  private long countAgreeingReplicas(long commitIndex) {
    return 1 + lastAgreedIndexes.values().stream().filter(index -> index >= commitIndex).count();
  }

  private static void putVote(
      Map<Long, Map<String, Long>> votes, long index, String peerId, long digest) {
    votes.computeIfAbsent(index, _ -> new HashMap<>()).put(peerId, digest);
  }

  /** Returns whether no vote is left. */
  private static boolean removeVote(Map<String, Long> votes, String peerId) {
    votes.remove(peerId);
    return votes.isEmpty();
  }
}
