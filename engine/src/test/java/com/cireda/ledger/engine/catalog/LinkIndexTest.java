package com.cireda.ledger.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkIndexTest {
  private static final int PATIENT_COUNT = 5000;

  @ParameterizedTest
  @ValueSource(ints = {1 << 14, 1 << 24})
  void returnsTheLatestLinkOrNullWhenOverBudget(int maxBytes) {
    var index = new LinkIndex(maxBytes);
    var expected = new HashMap<String, String>();
    var random = new Random(1);
    for (int time = 2; time < 4 * PATIENT_COUNT; time++) {
      String patientId = "pé" + random.nextInt(PATIENT_COUNT);
      expected.put(patientId, "m" + time);
      index.put("lab", patientId, "m" + time, time);
      // A reader offers the link that it read from the store before that change.
      index.put("lab", patientId, "outdated", time - 1);
    }
    int hitCount = 0;
    for (var link : expected.entrySet()) {
      String memberId = index.findMemberId("lab", link.getKey(), 4 * PATIENT_COUNT);
      assertThat(memberId).isIn(link.getValue(), null);
      hitCount += memberId == null ? 0 : 1;
    }
    assertThat(hitCount == expected.size()).isEqualTo(maxBytes == 1 << 24);
  }

  @Test
  void returnsNullBeforeTheLatestLinkAndForAnotherSource() {
    var index = new LinkIndex(1 << 20);
    index.put("lab", "p", "m", 10);
    assertThat(index.findMemberId("lab", "p", 10)).isEqualTo("m");
    assertThat(index.findMemberId("lab", "p", 9)).isNull();
    assertThat(index.findMemberId("clinic", "p", 10)).isNull();
  }

  @Test
  void sourcesCountTowardTheBudgetAndARefusedOneIsNotAbsent() {
    var index = new LinkIndex(1 << 20);
    for (int source = 0; source < 1000; source++) {
      index.put("s" + source, "p", "m", 10);
    }

    assertThat(index.isBudgetSpent()).isTrue();
    assertThat(index.isAbsent("s999", "p")).isFalse();
  }
}
