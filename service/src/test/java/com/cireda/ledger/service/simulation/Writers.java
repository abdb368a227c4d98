package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.terminology.SmallDrugTable;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.identity.MemberPatch;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The workload's feeds, stewards and administrators, each with its effect on the model. */
final class Writers {
  private static final String BUNDLE = RuleBundles.readBundledSource();

  /** Changes a threshold, every rule's version, and one rule's id. */
  private static final String NEXT_BUNDLE =
      Pattern.compile("(?<= version: )[0-9]+")
          .matcher(BUNDLE)
          .replaceAll(version -> String.valueOf(Integer.parseInt(version.group()) + 1))
          .replace("below(45.0)", "below(35.0)")
          .replace("id: hba1c-overdue", "id: hba1c-due");

  private static final Map<String, Source.Kind> KINDS_BY_SOURCE =
      Map.of(
          "lab",
          Source.Kind.LAB,
          "pharmacy",
          Source.Kind.PHARMACY,
          "linkedPharmacy",
          Source.Kind.PHARMACY,
          "clinic",
          Source.Kind.CLINIC,
          "claims",
          Source.Kind.CLAIMS,
          "adt",
          Source.Kind.ADT,
          "home",
          Source.Kind.HOME);

  private final Random random;
  private final Client client;
  private final SimulatedCluster cluster;
  private final FactGenerator facts;
  private final Map<String, Principal> sources = new TreeMap<>();
  private int changeCount;

  Writers(Random random, Client client, SimulatedCluster cluster) {
    this.random = random;
    this.client = client;
    this.cluster = cluster;
    facts = new FactGenerator(random);
  }

  void setUp() {
    client.executeWrite(
        ledger -> ledger.getTerminology(null).importTable(ROOT, SmallDrugTable.ENCODED, true),
        (_, _) -> {});
    activateBundle(BUNDLE);
    // Some runs have no source of the home kind.
    KINDS_BY_SOURCE.keySet().stream()
        .sorted()
        .filter(id -> !id.equals("home") || random.nextBoolean())
        .forEach(this::putSource);
    for (int index = 0; index < FactGenerator.PATIENT_COUNT - 1; index++) {
      String patientId = "p" + index;
      enrollMember(
          "m" + index,
          FactGenerator.listSourceIds().stream()
              .filter(_ -> random.nextInt(6) > 0)
              .map(id -> createIdentifier(id, patientId))
              .toList());
    }
  }

  void activateNextBundle() {
    activateBundle(NEXT_BUNDLE);
  }

  void reconfigureSource() {
    putSource(pickItem(List.copyOf(sources.keySet())));
  }

  void ingestBatch() {
    String sourceId = pickItem(FactGenerator.listSourceIds());
    List<Fact> rows =
        Stream.generate(() -> facts.generateFact(sourceId, getNow()))
            .limit(random.nextInt(1, 6))
            .toList();
    ingestRows(
        sourceId,
        rows,
        random.nextInt(3) == 0 ? OptionalLong.of(drawTime(-60, 4)) : OptionalLong.empty());
  }

  void ingestFiledRow() {
    String sourceId = pickItem(List.of("lab", "pharmacy"));
    ingestRows(
        sourceId, List.of(facts.generateFiledFact(sourceId, getNow())), OptionalLong.empty());
  }

  void sendHeartbeats() {
    for (String sourceId : List.copyOf(sources.keySet())) {
      if (random.nextInt(8) > 0) {
        ingestRows(sourceId, List.of(), OptionalLong.of(getNow()));
      }
    }
  }

  void advanceClock() {
    advanceClock(random.nextInt(1, random.nextInt(5) == 0 ? 300 : 40));
  }

  void advanceClock(int hours) {
    long micros = TimeUnit.HOURS.toMicros(hours);
    client.executeWrite(ledger -> ledger.getSetup().advanceClock(ROOT, micros), (_, _) -> {});
    putVisits();
  }

  void putVisits() {
    var visits = new ArrayList<Visit>();
    for (int index = random.nextInt(4); index < 8; index++) {
      visits.add(
          Visit.newBuilder()
              .setVisitId("v" + index)
              .setClinicianId("c" + random.nextInt(2))
              .setMemberId(pickMemberId())
              .setStart(drawTime(-20, 90) + TimeUnit.MINUTES.toMicros(30))
              .setCancelled(random.nextInt(10) == 0)
              .build());
    }
    client.executeWrite(
        ledger -> ledger.getSetup().putVisits(ROOT, visits),
        (model, _) -> visits.forEach(visit -> model.visits.put(visit.getVisitId(), visit)));
  }

  void linkIdentifier() {
    enrollMember(
        "m" + random.nextInt(6),
        List.of(createIdentifier(pickItem(FactGenerator.listSourceIds()), facts.pickPatientId())));
  }

  void changeIdentity() {
    var builder =
        IdentityChange.newBuilder()
            .setChangeId("change" + (random.nextInt(10) == 0 ? changeCount - 1 : changeCount++))
            .setFromMemberId(pickMemberId())
            .setIntoMemberId("m" + random.nextInt(6));
    if (random.nextInt(3) > 0) {
      builder.setKind(IdentityChange.Kind.SPLIT);
      client.getModel().members.get(builder.getFromMemberId()).identifiers.stream()
          .filter(_ -> random.nextBoolean())
          .forEach(builder::addIdentifiers);
    }
    commitChange(builder.build());
  }

  /** Splits two ids that their source has merged, after some records passed between them. */
  void splitCorrectedRecords(PatientWriters patients) {
    Identifier owner = createIdentifier("lab", "p0");
    Identifier other = createIdentifier("lab", "p1");
    ReferenceModel model = client.getModel();
    enrollMember("m0", List.of(owner));
    do {
      enrollMember("m1", List.of(other));
    } while (!model.findHolder(owner).demographics.equals(model.findHolder(other).demographics));
    patients.sendEvent(owner, other, () -> true);
    for (int index = 0; index < 6; index++) {
      Fact row = facts.generateFact("lab", getNow());
      Fact corrected =
          row.toBuilder().setPatientId("p1").setRevision(row.getRevision() + 1).build();
      ingestRows("lab", List.of(row.toBuilder().setPatientId("p0").build()), OptionalLong.empty());
      ingestRows("lab", List.of(corrected), OptionalLong.empty());
    }
    commitChange(
        IdentityChange.newBuilder()
            .setChangeId("change" + changeCount++)
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId(model.findHolder(owner).memberId)
            .setIntoMemberId("m5")
            .addIdentifiers(random.nextBoolean() ? owner : other)
            .build());
  }

  /** Enrols members whose pharmacy ids equal their own, and makes every source fresh. */
  void enrollPharmacyPatients(List<String> memberIds) {
    memberIds.forEach(id -> enrollMember(id, List.of(createIdentifier("pharmacy", id))));
    sources.keySet().forEach(id -> ingestRows(id, List.of(), OptionalLong.of(getNow())));
  }

  void ingestRefills(List<String> patientIds, int countPerPatient) {
    ingestRows(
        "pharmacy",
        patientIds.stream()
            .flatMap(id ->
                Stream.generate(() -> facts.generateRefill(id, getNow())).limit(countPerPatient))
            .toList(),
        OptionalLong.empty());
  }

  private void commitChange(IdentityChange change) {
    client
        .executeWrite(
            ledger -> ledger.getIdentity().commitChange(ROOT, change),
            model -> model.validateChange(change),
            (model, time) -> model.changeIdentity(change, time))
        .ifPresent(time ->
            assertThat(time).isEqualTo(client.getModel().changes.get(change.getChangeId()).time()));
  }

  Principal registerDevice(String deviceId, String clinicianId) {
    return client
        .executeWrite(
            ledger -> ledger.getAccess().putDevice(ROOT, deviceId, clinicianId),
            (model, _) -> model.cliniciansByDevice.put(deviceId, clinicianId))
        .principal();
  }

  String pickMemberId() {
    return pickItem(List.copyOf(client.getModel().members.keySet()));
  }

  private void activateBundle(String source) {
    client.executeWrite(
        ledger ->
            ledger
                .getRules()
                .activateBundle(
                    ROOT, source, OptionalLong.of(cluster.getLastPosition().systemTime())),
        (model, time) -> {
          model.bundle =
              SimulatedNode.compileBundle(source).withVocabulary(SmallDrugTable.VOCABULARY);
          model.rulesActivatedAt = time;
        });
  }

  private void putSource(String sourceId) {
    boolean isLinked = sourceId.equals("linkedPharmacy") || random.nextInt(10) == 0;
    Source source =
        Source.newBuilder()
            .setSourceId(sourceId)
            .setKind(KINDS_BY_SOURCE.get(sourceId))
            .setScope(isLinked ? Source.Scope.LINKED : Source.Scope.ALL)
            .setMaxLagMicros(TimeUnit.HOURS.toMicros(random.nextInt(24, 120)))
            .build();
    var registration =
        client.executeWrite(
            ledger -> ledger.getAccess().putSource(ROOT, source),
            (model, _) -> model.facts.putSource(source));
    sources.put(sourceId, registration.principal());
  }

  private void ingestRows(String sourceId, List<Fact> rows, OptionalLong watermark) {
    String quarantineId = "q" + random.nextInt(2);
    var batch =
        new IngestionService.Batch(
            sourceId,
            rows,
            watermark,
            random.nextInt(15) == 0
                ? List.of(QuarantineItem.newBuilder().setQuarantineId(quarantineId).build())
                : List.of(),
            random.nextBoolean() ? List.of(quarantineId) : List.of());
    client.executeWrite(
        ledger -> ledger.getIngestion().ingestBatch(sources.get(sourceId), sourceId, _ -> batch),
        _ ->
            watermark.orElse(0) > getNow() + TimeUnit.MINUTES.toMicros(5)
                ? Set.of(Code.FUTURE_WATERMARK)
                : Set.of(),
        (model, time) -> model.facts.ingestBatch(batch, time, ids -> isOnePerson(model, ids)));
  }

  /**
   * The patients of merged members are one person only through merges that their source reported.
   */
  private static boolean isOnePerson(ReferenceModel model, List<Identifier> ids) {
    MemberModel member = model.findHolder(ids.getFirst());
    if (member == null || !member.identifiers.containsAll(ids)) {
      return false;
    }
    Traverser<Identifier> merges =
        Traverser.forGraph(id ->
            member.identifiers.stream()
                .filter(other ->
                    !other.equals(id) && model.patients.mergedPairs.contains(Set.of(id, other)))
                .toList());
    return model.members.values().stream()
            .noneMatch(other -> other.mergedInto.equals(member.memberId))
        || Iterables.contains(merges.breadthFirst(ids.getFirst()), ids.getLast());
  }

  private void enrollMember(String memberId, List<Identifier> identifiers) {
    Member member =
        Member.newBuilder()
            .setMemberId(memberId)
            .addAllIdentifiers(identifiers)
            .setDemographics(
                Demographics.newBuilder()
                    .setBirthDate(pickItem(List.of("1960-03-04", "1951-01-20"))))
            .build();
    client.executeWrite(
        ledger ->
            ledger
                .getSetup()
                .applyEnrolments(
                    ROOT, List.of(new MemberPatch(member, true, /* alive= */ false, false))),
        model -> model.validateEnrolment(member),
        (model, time) -> model.enrollMember(member, time));
  }

  static Identifier createIdentifier(String sourceId, String patientId) {
    return Identifier.newBuilder().setSourceId(sourceId).setPatientId(patientId).build();
  }

  private long getNow() {
    return cluster.getLastPosition().systemTime();
  }

  private long drawTime(int minimumHours, int maximumHours) {
    return getNow() + TimeUnit.HOURS.toMicros(random.nextInt(minimumHours, maximumHours));
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
