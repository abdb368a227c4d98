package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.transport.ApiException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Exactly-once order and revalidation of a device's actions. */
class SyncTest {
  @RegisterExtension final TestLedger ledger = new TestLedger();
  private String memberId;
  private TestDevice device;

  @BeforeEach
  void downloadAlert() {
    memberId = ledger.enrollMemberWithAlert("a");
    device = ledger.createDevice("tablet", memberId).downloadPackages();
  }

  @Test
  void resendReturnsOriginalVerdictsAndAppliesOnlyNewActions() {
    Action first = device.createAction(memberId, "defer");
    SyncReply.Result original = device.uploadActions(first).results().getFirst();
    ledger.sendFacts("lab", ledger.createFacts("a").createEgfr(2, 60));

    List<SyncReply.Result> results =
        device.uploadActions(first, device.createAction(memberId, "accept")).results();

    assertThat(original.outcome()).isEqualTo("applied");
    assertThat(results.getFirst()).isEqualTo(original);
    assertThat(results.getLast().reason()).isEqualTo("withdrawn");
    assertThat(ledger.readList(memberId, "actions", null)).hasSize(2);
  }

  @Test
  void gapAppliesNothing() {
    Action first = device.createAction(memberId, "defer");
    Action second = device.createAction(memberId, "accept");

    assertSequenceError("sequenceGap", 0, second);
    assertThat(device.uploadActions(first, second).acknowledgedThrough()).isEqualTo(2);
  }

  @Test
  void reusedSequenceAppliesNothing() {
    Action first = device.createAction(memberId, "defer");
    device.uploadActions(first);
    var reused =
        new Action(
            1,
            memberId,
            first.packageId(),
            first.recommendationId(),
            1,
            "dismiss",
            first.occurredAt(),
            null,
            null,
            null);

    assertSequenceError("sequenceReused", 1, reused, device.createAction(memberId, "accept"));
  }

  @Test
  void actionRightAfterInvalidatingFactConflicts() {
    Facts facts = ledger.createFacts("a");
    for (int revision = 2; revision < 22; revision++) {
      Action action = device.downloadPackages().createAction(memberId, "accept");
      ledger.sendFacts("lab", facts.createEgfr(revision, revision % 2 == 0 ? 40 : 24));

      assertThat(device.uploadActions(action).results().getFirst().reason())
          .isEqualTo("superseded");
    }
  }

  @Test
  void conflictNamesReplacementAndStaysOnRecord() {
    ledger.sendFacts("lab", ledger.createFacts("a").createEgfr(2, 40));

    SyncReply.Result result =
        device.uploadActions(device.createAction(memberId, "accept")).results().getFirst();

    assertThat(result.outcome()).isEqualTo("conflict");
    assertThat(result.replacement().version()).isEqualTo(2);
    assertThat(result.replacement().severity()).isEqualTo("warning");
    assertThat(ledger.readList(memberId, "actions", null))
        .extracting(action -> action.path("reason").asText())
        .containsExactly("superseded");
    assertThat(ledger.getAdmin().getAllPages("/v1/reviews?status=open", "items"))
        .anyMatch(item -> item.path("memberId").asText().equals(memberId));
  }

  @Test
  void laterDeviceConflictsWithEarlierDecision() {
    TestDevice other = ledger.createDevice("other", memberId).downloadPackages();
    other.uploadActions(other.createAction(memberId, "dismiss"));

    SyncReply.Result result =
        device.uploadActions(device.createAction(memberId, "accept")).results().getFirst();

    assertThat(result.reason()).isEqualTo("alreadyDecided");
    assertThat(result.replacement().decision().deviceId()).isEqualTo(other.getDeviceId());
  }

  @Test
  void packageOfAnotherDeviceGivesNoAuthority() {
    TestDevice other = ledger.createDevice("other", memberId).downloadPackages();

    SyncReply.Result result =
        other.uploadActions(device.createAction(memberId, "accept")).results().getFirst();

    assertThat(result.reason()).isEqualTo("unknownPackage");
    assertThat(result.replacement()).isNull();
  }

  @Test
  void sequenceOrdersActionsDespiteClockAndInvalidAction() {
    MemberPackage shown = device.getPackage(memberId);
    Action[] actions = new Action[200];
    Arrays.setAll(
        actions,
        index ->
            device.createAction(
                shown,
                shown.recommendations().getFirst(),
                index == 100 ? "unknown-kind" : index == 199 ? "accept" : "defer",
                shown.systemTime().minusSeconds(index)));

    List<SyncReply.Result> results = device.uploadActions(actions).results();

    assertThat(results)
        .filteredOn(result -> !result.outcome().equals("applied"))
        .singleElement()
        .returns(101L, SyncReply.Result::sequence)
        .returns("invalid", SyncReply.Result::reason);
    assertThat(
            device
                .downloadPackages()
                .getPackage(memberId)
                .recommendations()
                .getFirst()
                .disposition())
        .isEqualTo("accepted");
  }

  @Test
  void offlineFor72HoursConflictsOnlyWhereEvidenceChanged() {
    List<String> memberIds =
        IntStream.range(0, 20)
            .mapToObj(index -> ledger.enrollMemberWithAlert("p" + index))
            .toList();
    TestDevice offline =
        ledger.createDevice("offline", memberIds.toArray(String[]::new)).downloadPackages();
    Action[] actions =
        IntStream.range(0, 200)
            .mapToObj(index -> offline.createAction(memberIds.get(index % 20), "accept"))
            .toArray(Action[]::new);
    for (int day = 0; day < 3; day++) {
      ledger.advanceClock(Duration.ofHours(24));
      ledger.sendFacts("lab", ledger.createFacts("p5").createSodium(day));
    }
    ledger.sendFacts(
        "lab",
        ledger.createFacts("p0").createEgfr(2, 40),
        ledger.createFacts("p1").createRetraction("egfr", 2));

    List<SyncReply.Result> results = offline.uploadActions(actions).results();

    assertThat(
            results.stream()
                .collect(
                    Collectors.groupingBy(
                        result -> Objects.requireNonNullElse(result.reason(), result.outcome()),
                        Collectors.counting())))
        .isEqualTo(Map.of("applied", 180L, "superseded", 10L, "withdrawn", 10L));
  }

  private void assertSequenceError(String code, int savedCount, Action... actions) {
    ApiException error =
        catchThrowableOfType(ApiException.class, () -> device.uploadActions(actions));

    assertThat(error.getStatus()).isEqualTo(409);
    assertThat(error.getCode()).isEqualTo(code);
    assertThat(error.getProblem().path("acknowledgedThrough").asInt(-1)).isEqualTo(savedCount);
    assertThat(ledger.readList(memberId, "actions", null)).hasSize(savedCount);
  }
}
