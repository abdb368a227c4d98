package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.server.replica.DigestHistory;
import com.cireda.ledger.server.scrub.Finding;
import com.cireda.ledger.store.StoreState;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One of three replicas. Its digest at index i is -i, and every commit ends an interval. */
class DigestVotesTest {
  private static final Map<Long, Long> UNREACHABLE = Map.of();

  private final DigestHistory own = new DigestHistory(createState(10));
  private final DigestVotes votes = new DigestVotes(own);

  @Test
  void firstDifferenceSuspendsUntilAMajorityAgreesAtThatIndex() {
    assertThat(addDigests(Map.of(10L, -10L), Map.of(10L, -10L))).isEqualTo(Finding.NO_DIFFERENCE);
    own.recordDigest(createState(20));

    assertThat(addDigests(Map.of(10L, -10L), Map.of(20L, 7L))).isEqualTo(Finding.UNDECIDED);
    assertThat(addDigests(UNREACHABLE, UNREACHABLE)).isEqualTo(Finding.UNDECIDED);
    assertThat(addDigests(Map.of(20L, -20L), UNREACHABLE)).isEqualTo(Finding.NO_DIFFERENCE);

    own.recordDigest(createState(30));
    assertThat(addDigests(Map.of(20L, -20L), Map.of(30L, 8L)))
        .as("a peer that is known to be wrong")
        .isEqualTo(Finding.NO_DIFFERENCE);
  }

  @Test
  void onlyPeersThatAgreeWithEachOtherOutvote() {
    assertThat(addDigests(Map.of(10L, 7L), Map.of(10L, 8L))).isEqualTo(Finding.UNDECIDED);
    assertThat(addDigests(Map.of(10L, 7L), Map.of(10L, 7L))).isEqualTo(Finding.OUTVOTED);
  }

  @Test
  void replicaThatLagsComparesADigestWhenItReachesItsIndex() {
    assertThat(addDigests(Map.of(20L, 7L), Map.of(20L, 7L))).isEqualTo(Finding.NO_DIFFERENCE);
    own.recordDigest(createState(20));

    assertThat(addDigests(Map.of(30L, 8L), Map.of(30L, 8L))).isEqualTo(Finding.OUTVOTED);
  }

  @Test
  void agreementCoversOnlyTheCommitsUpToItsIndex() {
    own.recordDigest(createState(20));
    addDigests(Map.of(10L, -10L), UNREACHABLE);

    assertThat(votes.hasAgreementFrom(10)).isTrue();
    assertThat(votes.hasAgreementFrom(20)).isFalse();
  }

  @Test
  void rebuiltPeerWithdrawsItsDifference() {
    assertThat(addDigests(UNREACHABLE, Map.of(10L, 7L))).isEqualTo(Finding.UNDECIDED);
    assertThat(addDigests(UNREACHABLE, Map.of(10L, -10L))).isEqualTo(Finding.NO_DIFFERENCE);
    assertThat(addDigests(Map.of(10L, 7L), Map.of(10L, -10L))).isEqualTo(Finding.NO_DIFFERENCE);
  }

  @Test
  void historyRetainsOnlyTheEndsOfItsLatestIntervals() {
    for (long index = 20; index <= 3000; index += 10) {
      own.recordDigest(createState(index));
    }

    for (long index = 0; index <= 3010; index += 5) {
      boolean isRetained = index % 10 == 0 && index >= 3000 - 128 * 10 && index <= 3000;
      assertThat(own.findDigest(index)).isEqualTo(isRetained ? Long.valueOf(-index) : null);
    }
    assertThat(own.getLatest()).isEqualTo(Map.of(2990L, -2990L, 3000L, -3000L));
  }

  private Finding addDigests(Map<Long, Long> second, Map<Long, Long> third) {
    return votes.addDigests(Map.of("n2", second, "n3", third), 2);
  }

  private static StoreState createState(long index) {
    return new StoreState(new Position(index, index * 1_000_000), index, -index);
  }
}
