package com.cireda.ledger.engine.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemberIdSetTest {
  @Test
  void matchesHashSetWhileGrowingAndShrinking() {
    var random = new Random(1);
    var actual = new MemberIdSet();
    var expected = new HashSet<String>();
    for (int addPercent : new int[] {90, 0, 50, 1, 100}) {
      for (int step = 0; step < 20_000; step++) {
        String memberId = "é".repeat(random.nextInt(3)) + random.nextInt(1000);
        assertThat(actual.contains(memberId)).isEqualTo(expected.contains(memberId));
        if (random.nextInt(100) < addPercent) {
          assertThat(actual.add(memberId)).isEqualTo(expected.add(memberId));
        } else {
          assertThat(actual.remove(memberId)).isEqualTo(expected.remove(memberId));
        }
      }
      assertThat(actual.size()).isEqualTo(expected.size());
      assertThat(new HashSet<>(actual.toList())).isEqualTo(expected);
    }
  }
}
