package com.cireda.ledger.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.format.proto.Admission;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RegisterMachineTest {
  private final RegisterMachine machine =
      new RegisterMachine(new LogState(10, 5_000, 0, Map.of("a", 3L)));

  @Test
  void timeStrictlyIncreasesWhenTheClockStandsOrGoesBack() {
    assertThat(
            LongStream.of(6_000, 6_000, 100, 7_000)
                .map(clock -> applyAdmission(Admission.newBuilder(), clock).systemTimeMicros()))
        .containsExactly(6_000L, 6_001L, 6_002L, 7_000L);
  }

  @Test
  void clockAdvanceAppliesToItsOwnEntryAndAllLaterOnes() {
    assertThat(
            applyAdmission(Admission.newBuilder().setClockAdvanceMicros(500), 6_000)
                .systemTimeMicros())
        .isEqualTo(6_500);
    assertThat(applyAdmission(Admission.newBuilder(), 7_000).systemTimeMicros()).isEqualTo(7_500);
    assertThat(
            applyAdmission(
                    Admission.newBuilder()
                        .setClockAdvanceMicros(RegisterMachine.MAX_CLOCK_OFFSET_MICROS),
                    8_000)
                .admitted())
        .isFalse();
  }

  @Test
  void oneFailedConditionVoidsEveryEffect() {
    Admission.Builder admission =
        Admission.newBuilder()
            .addConditions(Admission.Condition.newBuilder().setKey("a").setMin(3).setMax(3))
            .addConditions(Admission.Condition.newBuilder().setKey("absent").setMin(-1).setMax(0))
            .addUpdates(Admission.Update.newBuilder().setKey("a").setValue(0))
            .addUpdates(Admission.Update.newBuilder().setKey("b"))
            .setClockAdvanceMicros(1);
    assertThat(applyAdmission(admission, 6_000).admitted()).isTrue();
    assertThat(applyAdmission(admission, 7_000).admitted()).isFalse();
    assertThat(machine.toState()).isEqualTo(new LogState(12, 7_001, 1, Map.of("a", 0L, "b", 11L)));
  }

  @Test
  void aConditionOnTheSystemTimeReadsThatOfItsOwnEntry() {
    Admission.Builder admission =
        Admission.newBuilder()
            .addConditions(
                Admission.Condition.newBuilder().setKey(Condition.SYSTEM_TIME_KEY).setMax(6_000));
    assertThat(applyAdmission(admission, 6_000).admitted()).isTrue();
    assertThat(applyAdmission(admission, 5_000).admitted()).isFalse();
  }

  private Outcome applyAdmission(Admission.Builder admission, long clockMicros) {
    Outcome outcome = machine.decideOutcome(admission.build(), clockMicros);
    machine.applyOutcome(outcome);
    return outcome;
  }
}
