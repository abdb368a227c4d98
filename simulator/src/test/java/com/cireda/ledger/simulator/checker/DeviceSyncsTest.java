package com.cireda.ledger.simulator.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeviceSyncsTest {
  /**
   * The identity changes at 10. The sync that replied at 50 began after 40, and may have repeated.
   */
  @ParameterizedTest
  @CsvSource({
    "50, true, true",
    "45, true, true",
    "30, false, true",
    "51, false, false",
    "10, false, false"
  })
  void aRecallTimeIsEarlyOnlyWithinARepeatedSyncOrAfterALostReply(
      long actual, boolean isPossible, boolean isPossibleWithLostReply) {
    var floors = new TreeMap<>(Map.of(50L, 40L));

    assertThat(
            new DeviceSyncs(true, floors, new TreeMap<>(), Map.of()).isPossibleTime(actual, 50, 10))
        .isEqualTo(isPossible);
    assertThat(
            new DeviceSyncs(false, floors, new TreeMap<>(), Map.of())
                .isPossibleTime(actual, 50, 10))
        .isEqualTo(isPossibleWithLostReply);
  }

  /**
   * The syncs at 50 and 70 have new actions and lack the package. The first began after 40, and
   * saved its actions at 44.
   */
  @ParameterizedTest
  @CsvSource({
    "45, 0028-, 50, true",
    "45, 0028-, 70, true",
    "45, 0028-, 60, false",
    "45, 0028-, 80, false",
    "45, 0029-, 50, true",
    "45, 0029-, 70, false",
    "42, 0028-, 44, true",
    "42, 0028-, 70, false",
    "30, 0028-, 50, true",
    "30, 0028-, 70, false"
  })
  void aConfirmationIsLateOnlyIfTheOnlyEvidenceOfOrderPrecedesTheChange(
      long changeTime, String heldOrder, long actual, boolean isPossible) {
    var syncs =
        new DeviceSyncs(
            true,
            new TreeMap<>(Map.of(50L, 40L)),
            new TreeMap<>(Map.of(50L, Set.of(), 70L, Set.of())),
            Map.of(
                50L, new DeviceSyncs.Receipt(heldOrder, 44), 70L, new DeviceSyncs.Receipt("", 70)));

    assertThat(
            syncs.isPossibleTime(
                actual, syncs.findConfirmationTime(changeTime, 100, "0029-1"), changeTime))
        .isEqualTo(isPossible);
  }
}
