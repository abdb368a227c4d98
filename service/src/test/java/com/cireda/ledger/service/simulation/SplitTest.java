package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.HOUR;
import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.NOW;
import static com.cireda.ledger.service.simulation.IdentityLedger.SOURCE_IDS;
import static com.cireda.ledger.service.simulation.IdentityLedger.addDeath;
import static com.cireda.ledger.service.simulation.IdentityLedger.createUpdate;
import static com.cireda.ledger.service.simulation.IdentityLedger.listIdentifiers;
import static com.cireda.ledger.service.simulation.IdentityLedger.withBirthDate;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.PatientOutcome.Status;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.query.AuditTrail;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitTest {
  private static final PageRequest FIRST_PAGE = new PageRequest(OptionalLong.empty(), "", 100);
  private static final Demographics DECEASED = addDeath(MARY, 5);

  private final IdentityLedger ledger = new IdentityLedger("a", "b", "c");

  @Test
  void deathAndCorrectionFollowTheirIdentifier() {
    Demographics corrected = addDeath(withBirthDate("1985-03-04"), 5);
    ledger.sendUpdate("ehr", "b", MARY);
    ledger.mergeMember("b", "a");
    ledger.sendUpdate("ehr", "b", corrected);
    ledger.restoreMember("b");
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
    assertThat(ledger.readDemographics("b")).isEqualTo(corrected);
    assertThat(ledger.sendUpdate("lab", "a", MARY)).isEqualTo(Status.LINKED);
  }

  @Test
  void stewardsDeathReturnsThroughAMergeChain() {
    ledger.putMember("a", DECEASED);
    ledger.mergeMember("a", "b");
    ledger.mergeMember("b", "c");
    ledger.restoreMember("b");
    assertThat(ledger.readDemographics("b")).isEqualTo(MARY);
    assertThat(ledger.readDemographics("c")).isEqualTo(DECEASED);
    ledger.splitMember("c", listIdentifiers("a"), "new");
    assertThat(ledger.readDemographics("c")).isEqualTo(MARY);
    assertThat(ledger.readDemographics("new")).isEqualTo(DECEASED);
  }

  /** Merge, write and split gives the demographics that the writes alone give. */
  @Test
  void restoresMembersAfterSplit() {
    var unmerged = new IdentityLedger();
    for (int seed = 0; seed < 400; seed++) {
      var random = new Random(31L * seed + 1000L * seed * seed);
      List<String> ids = List.of("a" + seed, "b" + seed);
      var statedByIdentifier = new HashMap<Identifier, Demographics>();
      for (IdentityLedger target : List.of(ledger, unmerged)) {
        for (String id : ids) {
          target.putMember(id, MARY);
          SOURCE_IDS.forEach(sourceId -> target.sendUpdate(sourceId, id, MARY));
        }
      }
      int mergeStep = random.nextInt(4);
      for (int step = 0; step < 8; step++) {
        if (step == mergeStep) {
          ledger.mergeMember(ids.getLast(), ids.getFirst());
        }
        Identifier sender = listIdentifiers(ids.get(random.nextInt(2))).get(random.nextInt(2));
        Demographics.Builder stated = statedByIdentifier.getOrDefault(sender, MARY).toBuilder();
        switch (random.nextInt(3)) {
          case 0 -> stated.setBirthDate(1960 + step + "-03-04");
          case 1 -> stated.setDeceasedAt(NOW - random.nextInt(1, 4) * HOUR);
          default -> stated.clearDeceasedAt();
        }
        statedByIdentifier.put(sender, stated.build());
        for (IdentityLedger target : List.of(ledger, unmerged)) {
          target.sendUpdate(sender.getSourceId(), sender.getPatientId(), stated.build());
        }
      }
      String targetId = random.nextBoolean() ? ids.getLast() : "new" + seed;
      ledger.splitMember(ids.getFirst(), listIdentifiers(ids.getLast()), targetId);
      for (String id : ids) {
        assertThat(describePerson(ledger, id))
            .as("patient %s", id)
            .isEqualTo(describePerson(unmerged, id));
      }
    }
  }

  /** Any merges of four people, undone in any order and one source at a time, leave no trace. */
  @Test
  void restoresMembersAfterMergeChains() {
    for (int seed = 0; seed < 400; seed++) {
      var random = new Random(31L * seed + 1000L * seed * seed);
      var ids = new ArrayList<>(List.of("a" + seed, "b" + seed, "c" + seed, "d" + seed));
      var expectedById = new HashMap<String, Demographics>();
      for (String id : ids) {
        ledger.putMember(id, MARY);
        ledger.sendUpdate("ehr", id, MARY);
        expectedById.put(id, MARY);
      }
      for (int step = 0; step < 12; step++) {
        String id = ids.get(random.nextInt(4));
        String otherHolder = ledger.readHolder(ids.get(random.nextInt(4)));
        Demographics.Builder stated = expectedById.get(id).toBuilder();
        switch (random.nextInt(5)) {
          case 0 -> stated.setBirthDate(1960 + step + "-03-04");
          case 1 -> stated.setDeceasedAt(NOW - random.nextInt(1, 3) * HOUR);
          case 2 -> stated.clearDeceasedAt();
          default -> {
            if (!ledger.readHolder(id).equals(otherHolder)) {
              ledger.mergeMember(ledger.readHolder(id), otherHolder);
            }
          }
        }
        expectedById.put(id, stated.build());
        ledger.sendUpdate("ehr", id, stated.build());
      }
      Collections.shuffle(ids, random);
      for (String id : ids) {
        String holder = ledger.readHolder(id);
        if (!holder.equals(id)) {
          List<Identifier> identifiers = listIdentifiers(id);
          (random.nextBoolean() ? identifiers : identifiers.reversed())
              .forEach(identifier -> ledger.splitMember(holder, List.of(identifier), id));
        }
      }
      expectedById.forEach(
          (id, expected) -> assertThat(ledger.readDemographics(id)).as(id).isEqualTo(expected));
    }
  }

  @Test
  void stewardsValuesStayWhenAnAgreeingIdentifierLeaves() {
    ledger.putMember("d", MARY.toBuilder().setSex("unknown").build());
    ledger.putMember("d", DECEASED);
    ledger.sendUpdate("ehr", "d", DECEASED);
    ledger.splitMember("d", listIdentifiers("d").subList(0, 1), "new");
    assertThat(ledger.readDemographics("d")).isEqualTo(DECEASED);
  }

  @Test
  void stewardsCorrectedDeathOutlivesItsReportAndAnUndoneMerge() {
    ledger.sendUpdate("ehr", "a", addDeath(MARY, 9));
    ledger.putMember("a", DECEASED);
    ledger.sendUpdate("ehr", "a", MARY);
    ledger.sendUpdate("ehr", "c", DECEASED);
    ledger.removeDeath("c");
    ledger.putMember("c", DECEASED);
    for (String memberId : List.of("a", "c")) {
      ledger.mergeMember(memberId, "b");
      ledger.restoreMember(memberId);
      assertThat(ledger.readDemographics(memberId)).isEqualTo(DECEASED);
      assertThat(ledger.readDemographics("b")).isEqualTo(MARY);
    }
  }

  @Test
  void splitFromADeceasedMemberRestoresNoRemovedDeath() {
    ledger.putMember("c", DECEASED);
    ledger.putMember("b", addDeath(MARY, 9));
    ledger.mergeMember("c", "a");
    ledger.removeDeath("a");
    ledger.mergeMember("a", "b");
    ledger.splitMember(
        "b",
        List.of(
            listIdentifiers("a").getFirst(),
            listIdentifiers("c").getFirst(),
            listIdentifiers("c").getLast()),
        "a");
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void splitInTwoStepsRepeatsNothingThatAStewardOverruled() {
    ledger.mergeMember("c", "a");
    ledger.sendUpdate("ehr", "c", addDeath(withBirthDate("1938-03-04"), 5));
    ledger.removeDeath("a");
    ledger.putMember("a", MARY);
    ledger.mergeMember("a", "b");
    ledger.restoreMember("a");
    ledger.splitMember("b", listIdentifiers("c"), "a");
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void stewardsEditStaysAlthoughASourceOnceStatedItsValue() {
    ledger.sendUpdate("ehr", "a", withBirthDate("1959-03-04"));
    ledger.sendUpdate("ehr", "a", withBirthDate("1960-03-04"));
    ledger.putMember("a", withBirthDate("1959-03-04"));
    ledger.splitMember("a", listIdentifiers("a").subList(0, 1), "new");
    assertThat(ledger.readDemographics("a")).isEqualTo(withBirthDate("1959-03-04"));
  }

  @Test
  void identifierThatStaysCanStillBeCorrected() {
    ledger.sendUpdate("lab", "b", MARY);
    ledger.mergeMember("c", "a");
    ledger.sendUpdate("ehr", "c", MARY);
    ledger.mergeMember("a", "b");
    ledger.restoreMember("a");
    assertThat(ledger.sendUpdate("ehr", "c", withBirthDate("1959-03-04"))).isEqualTo(Status.LINKED);
  }

  @Test
  void deathReportedBesideAnotherPersonsCanBeReversedAfterTheSplit() {
    ledger.putMember("a", addDeath(MARY, 9));
    ledger.mergeMember("b", "a");
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.restoreMember("b");

    assertThat(ledger.sendUpdate("ehr", "b", MARY)).isEqualTo(Status.LINKED);
    assertThat(ledger.readDemographics("b")).isEqualTo(MARY);
  }

  @Test
  void reportThatSucceedsAReversedOneLeavesInASplit() {
    ledger.sendUpdate("ehr", "a", addDeath(MARY, 7));
    ledger.putMember("b", addDeath(MARY, 9));
    ledger.mergeMember("c", "b");
    ledger.sendUpdate("lab", "c", DECEASED);
    ledger.mergeMember("b", "a");
    ledger.restoreMember("b");
    ledger.sendUpdate("ehr", "a", MARY);

    ledger.restoreMember("c");

    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void deathReversedTwiceDuringAMergeStaysReversed() {
    ledger.putMember("a", addDeath(MARY, 9));
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.mergeMember("b", "a");
    List.of(MARY, DECEASED, MARY).forEach(stated -> ledger.sendUpdate("ehr", "b", stated));

    ledger.restoreMember("b");

    assertThat(ledger.readDemographics("b")).isEqualTo(MARY);
  }

  @Test
  void undoneMergeKeepsTheDateOfDeath() {
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.sendUpdate("lab", "b", addDeath(MARY, 9));
    ledger.mergeMember("b", "a");

    ledger.restoreMember("b");

    assertThat(ledger.readDemographics("b")).isEqualTo(DECEASED);
  }

  @Test
  void survivorTakesNoDeathThatPrecedesItsBirth() {
    ledger.putMember("a", withBirthDate("1990-03-04"));
    ledger.putMember("b", MARY.toBuilder().setDeceasedAt(HOUR).build());

    ledger.mergeMember("b", "a");

    assertThat(ledger.readDemographics("a").hasDeceasedAt()).isFalse();
  }

  @Test
  void visitOfASplitsTargetFollowsItThroughAnotherSplit() {
    ledger.mergeMember("a", "b");
    ledger.splitMember("b", listIdentifiers("a"), "first");
    addVisit("first");
    ledger.mergeMember("first", "c");

    ledger.splitMember("c", listIdentifiers("a"), "second");

    assertThat(readCaseload()).containsExactly("second");
  }

  @Test
  void memberKeepsItsIdentifiersWhenASplitReversesAMerge() {
    addVisit("a");
    ledger.mergeMember("a", "c");
    ledger.mergeMember("c", "b");
    ledger.restoreMember("a");
    ledger.splitMember("b", listIdentifiers("c"), "a");
    ledger.mergeMember("a", "b");

    ledger.splitMember("b", listIdentifiers("a"), "new");

    assertThat(readCaseload()).containsExactly("new");
  }

  /** Omits the date of death, about which two sources may disagree. */
  private static List<Object> describePerson(IdentityLedger target, String patientId) {
    Demographics demographics = target.readDemographics(target.readHolder(patientId));
    return List.of(demographics.getBirthDate(), demographics.hasDeceasedAt());
  }

  @Test
  void visitFollowsItsMembersIdentifiersThroughAMergeChain() {
    addVisit("a");
    ledger.mergeMember("a", "b");
    ledger.mergeMember("b", "c");
    ledger.restoreMember("b");
    assertThat(readCaseload()).containsExactly("c");
  }

  @Test
  void newTargetGetsTheMergedMembersDemographicsAndVisit() {
    ledger.putMember("b", Demographics.newBuilder().setName("Al Roe").setSex("male").build());
    addVisit("a");
    ledger.mergeMember("a", "b");
    ledger.splitMember("b", listIdentifiers("a"), "new");
    assertThat(ledger.readDemographics("new")).isEqualTo(MARY);
    assertThat(readCaseload()).containsExactly("new");
  }

  @Test
  void abandonedSyncDoesNotConfirmARecall() {
    addVisit("a");
    ledger.mergeMember("b", "a");
    Principal device = ledger.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();
    syncDevice(device);
    String changeId = ledger.restoreMember("b");
    syncDevice(device);
    Trace trace = readTrace(changeId);
    assertThat(trace.listUncorrectedDevices()).containsExactly("tablet");

    syncDevice(device, new HeldPackage("a", trace.packages().getFirst().packageId()));
    syncDevice(device);
    assertThat(readTrace(changeId).listUncorrectedDevices()).isEmpty();
  }

  @Test
  void emptyTabletConfirmsWithACursorAfterItsPackage() {
    addVisit("a");
    ledger.mergeMember("b", "a");
    Principal device = ledger.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();
    syncDevice(device);
    String changeId = ledger.restoreMember("b");
    long noticesAfter = ledger.readSnapshot().asOf();

    ledger
        .ledger
        .getSync()
        .syncDevice(device, new SyncService.Request(List.of(), List.of(), true, noticesAfter));

    assertThat(readTrace(changeId).listUncorrectedDevices()).isEmpty();
  }

  @Test
  void abandonedSyncDoesNotConfirmAnAbandonedRecall() {
    addVisit("a");
    ledger.mergeMember("b", "a");
    Principal device = ledger.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();
    syncDevice(device);
    syncDevice(device);
    String changeId = ledger.restoreMember("b");
    List<HeldPackage> issued =
        readTrace(changeId).packages().stream()
            .map(traced -> new HeldPackage("a", traced.packageId()))
            .toList();

    syncDevice(device, issued.getLast());
    syncDevice(device, issued.getFirst());

    assertThat(readTrace(changeId).listUncorrectedDevices()).containsExactly("tablet");
  }

  @Test
  void accessToAMergedMemberIsAuditedUnderItsSurvivor() {
    ledger.mergeMember("b", "a");
    Principal device = ledger.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();

    ledger.ledger.getSetup().grantUnscheduledAccess(device, "b", "urgent");

    for (String memberId : List.of("a", "b")) {
      assertThat(
              ledger
                  .ledger
                  .getAuditTrail()
                  .listRecords(ROOT, new AuditTrail.Filter(memberId, "", TimeRange.ALL), FIRST_PAGE)
                  .items())
          .anyMatch(record -> record.getDetail().equals("urgent"));
    }
  }

  @Test
  void previewKeepsItsAnswerAsOfOneTime() {
    IdentityChange split =
        IdentityChange.newBuilder()
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("new")
            .addIdentifiers(listIdentifiers("a").getFirst())
            .build();
    var expectedByTime = new HashMap<Long, Demographics>();
    expectedByTime.put(ledger.readSnapshot().asOf(), MARY);
    for (Demographics stated : List.of(DECEASED, MARY, addDeath(MARY, 9))) {
      ledger.sendUpdate("ehr", "a", stated);
      expectedByTime.put(ledger.readSnapshot().asOf(), stated);
    }

    expectedByTime.forEach((asOf, expected) ->
        assertThat(
                ledger
                    .ledger
                    .getIdentity()
                    .previewChange(ROOT, split, new PageRequest(OptionalLong.of(asOf), "", 100))
                    .value()
                    .target()
                    .getDemographics())
            .isEqualTo(expected));
  }

  @Test
  void membersThatShareANumberAfterASplitAreDuplicates() {
    ledger.mergeMember("b", "a");
    ledger.sendStatement(null, "ehr", createUpdate("a", MARY, "medicareNumber:1"));
    ledger.sendStatement(null, "ehr", createUpdate("b", MARY, "medicareNumber:1"));
    ledger.restoreMember("b");
    assertThat(ledger.ledger.getPatients().listDuplicates(ROOT, FIRST_PAGE).items()).hasSize(1);
  }

  @Test
  void linkLimitCountsAWholeMergeChain() {
    List<Identifier> identifiers =
        IntStream.range(0, 4993)
            .mapToObj(index -> listIdentifiers("p" + index).getFirst())
            .toList();
    ledger
        .ledger
        .getSetup()
        .enrollMembers(
            ROOT,
            List.of(Member.newBuilder().setMemberId("c").addAllIdentifiers(identifiers).build()));
    ledger.mergeMember("a", "b");
    assertThatThrownBy(() -> ledger.mergeMember("b", "c")).hasMessageContaining("would have 5001");
  }

  private void addVisit(String memberId) {
    var visit = Visit.newBuilder().setVisitId("visit").setClinicianId("nurse").setStart(NOW + HOUR);
    ledger.ledger.getSetup().putVisits(ROOT, List.of(visit.setMemberId(memberId).build()));
  }

  private Set<String> readCaseload() {
    var snapshot = ledger.readSnapshot();
    return snapshot.catalog().getSchedule().listCaseload("nurse", snapshot.asOf()).keySet();
  }

  private void syncDevice(Principal device, HeldPackage... held) {
    ledger
        .ledger
        .getSync()
        .syncDevice(device, new SyncService.Request(List.of(), List.of(held), true));
  }

  private Trace readTrace(String changeId) {
    return ledger.ledger.getIdentity().traceChange(ROOT, changeId, FIRST_PAGE).value();
  }
}
