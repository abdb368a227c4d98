package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.MemberPatch;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.matching.Matcher;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.Collections2;
import com.google.common.collect.HashMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A link that one order of a family's records refuses is refused or flagged in every order. */
class LinkOrderTest {
  private static final int SEED_COUNT = Integer.getInteger("links.seedCount", 150);
  private static final List<String> NAMES =
      List.of(
          "John Ray",
          "John Ray",
          "Jack Ray",
          "John Paul Ray",
          "John Luke Ray",
          "John Brandt",
          "Joan Ray",
          "Simon Ray",
          "");
  private static final List<String> SOURCE_IDS = List.of("lab", "clinic");

  private final MatchLedger match = new MatchLedger(new ScenarioLedger());
  private int familyCount;

  /** A member if {@code sourceId} is empty. {@code secondNumber} is 0 if there is none. */
  record Entry(
      String id,
      String sourceId,
      String name,
      boolean hasNumber,
      int secondNumber,
      boolean isMultipleBirth) {}

  /** Has a birth date and numbers of its own. */
  private final class Family {
    final int number = familyCount++;
    final String birthDate =
        "%d-%02d-%d".formatted(1920 + number / 192, 1 + number / 16 % 12, 13 + number % 16);

    String formatId(String id) {
      return id + "-" + number;
    }

    Identifier toIdentifier(Entry patient) {
      return Identifier.newBuilder()
          .setSourceId(patient.sourceId())
          .setPatientId(formatId(patient.id()))
          .build();
    }

    List<String> listStrongIds(Entry entry) {
      return Stream.of(
              entry.hasNumber() ? "medicareNumber:" + number : "",
              entry.secondNumber() == 0
                  ? ""
                  : "socialSecurityNumber:" + number + "-" + entry.secondNumber())
          .filter(id -> !id.isEmpty())
          .toList();
    }

    PatientOutcome.Status send(Entry entry, String... removedIdTypes) {
      Demographics person =
          Demographics.newBuilder().setName(entry.name()).setBirthDate(birthDate).build();
      if (entry.sourceId().isEmpty()) {
        var member =
            Member.newBuilder()
                .setMemberId(formatId(entry.id()))
                .setDemographics(person)
                .addAllStrongIds(listStrongIds(entry));
        member.addIdentifiersBuilder().setSourceId("pharmacy").setPatientId(member.getMemberId());
        match
            .ledger
            .getSetup()
            .applyEnrolments(
                ROOT,
                List.of(
                    new MemberPatch(member.build(), true, false, false, List.of(removedIdTypes))));
        return PatientOutcome.Status.ENROLLED;
      }
      return match
          .sendStatements(
              entry.sourceId(),
              entry.sourceId().equals("home"),
              new PatientStatement(
                  List.of(new PatientStatement.Id(formatId(entry.id()), "")),
                  PatientStatement.Purpose.UPDATE,
                  person,
                  PatientStatement.VitalStatus.UNCHANGED,
                  OptionalLong.empty(),
                  listStrongIds(entry),
                  false,
                  0,
                  "",
                  entry.isMultipleBirth(),
                  List.of(removedIdTypes),
                  List.of()))
          .getFirst()
          .status();
    }

    void sendInOrder(List<Entry> entries) {
      for (Entry entry : entries) {
        send(entry);
        match.runMatcher();
      }
    }

    /** Returns "unlinked", "flagged", or the id of the member. */
    String readOutcome(Entry patient) {
      String memberId =
          match
              .ledger
              .getIdentity()
              .lookUpLinks(
                  ROOT, List.of(toIdentifier(patient)), OptionalLong.of(match.runMatcher()))
              .value()
              .getFirst()
              .getMemberId();
      return memberId.isEmpty()
          ? "unlinked"
          : match.listItemPatientIds(patient.sourceId()).contains(formatId(patient.id()))
              ? "flagged"
              : memberId.replaceFirst("-.*", "");
    }
  }

  private static Entry createMember(String id, String name, boolean hasNumber) {
    return new Entry(id, "", name, hasNumber, 0, false);
  }

  private static Entry createPatient(String id, String sourceId, String name) {
    return new Entry(id, sourceId, name, true, 0, false);
  }

  @Test
  void randomFamiliesHaveTheSameUnflaggedLinksInAnyOrder() {
    var outcomeKinds = new HashSet<String>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(31L * seed + 1000L * seed * seed);
      var entries =
          new ArrayList<>(List.of(new Entry("m", "", "John Ray", true, random.nextInt(2), false)));
      if (random.nextInt(3) == 0) {
        entries.add(
            new Entry(
                "twin",
                "",
                NAMES.get(random.nextInt(NAMES.size() - 1)),
                random.nextInt(4) == 0,
                2 * random.nextInt(2),
                false));
      }
      for (String id : List.of("p", "q", "r").subList(0, random.nextInt(1, 4))) {
        entries.add(
            new Entry(
                id,
                SOURCE_IDS.get(random.nextInt(2)),
                NAMES.get(random.nextInt(NAMES.size())),
                true,
                Math.max(0, random.nextInt(-2, 3)),
                random.nextInt(8) == 0));
      }
      var outcomesByPatient = HashMultimap.<Entry, String>create();
      for (int order = 0; order < 4; order++) {
        Collections.shuffle(entries, random);
        var family = new Family();
        for (Entry entry : entries) {
          family.send(entry);
          // Otherwise the matcher sees several records at once.
          if (order > 0) {
            match.runMatcher();
          }
        }
        entries.stream()
            .filter(entry -> !entry.sourceId().isEmpty())
            .forEach(patient -> outcomesByPatient.put(patient, family.readOutcome(patient)));
      }
      outcomeKinds.addAll(outcomesByPatient.values());
      outcomesByPatient
          .asMap()
          .forEach((patient, outcomes) ->
              assertThat(
                      outcomes.size() == 1 || Set.of("unlinked", "flagged").containsAll(outcomes))
                  .as("%s has the outcomes %s among %s", patient.id(), outcomes, entries)
                  .isTrue());
    }
    assertThat(outcomeKinds).contains("unlinked", "flagged", "m");
  }

  static Stream<List<Entry>> listRelatives() {
    return Stream.of(
        List.of(
            new Entry("p", "lab", "Jack Ray", true, 2, false),
            new Entry("q", "clinic", "John Ray", true, 1, false)),
        List.of(createPatient("p", "lab", "John Roy"), createMember("twin", "John Roy", false)),
        List.of(createPatient("p", "lab", "John Ray"), createMember("twin", "John Ray", true)),
        List.of(
            createPatient("p", "lab", ""), new Entry("q", "clinic", "Simon Ray", true, 0, true)),
        List.of(createPatient("p", "lab", ""), createPatient("q", "clinic", "Joan Ray")),
        List.of(
            createPatient("p", "lab", "John Paul Ray"),
            createPatient("q", "lab", "John Luke Ray")));
  }

  @ParameterizedTest
  @MethodSource("listRelatives")
  void aRelativePreventsOrFlagsTheLink(List<Entry> relatives) {
    for (List<Entry> order :
        Collections2.permutations(
            Stream.concat(Stream.of(createMember("m", "John Ray", true)), relatives.stream())
                .toList())) {
      var family = new Family();
      family.sendInOrder(order);

      assertThat(family.readOutcome(relatives.getFirst()))
          .as("%s", order)
          .isIn("unlinked", "flagged");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionToAnEnrolledTwinIsRefusedOrFlagged(boolean isTwinEnrolledFirst) {
    var family = new Family();
    Entry twin = createMember("twin", "Jack Ray", false);
    Entry corrected = createPatient("p", "lab", "Jack Ray");
    family.sendInOrder(
        List.of(createMember("m", "John Ray", true), createPatient("p", "lab", "John Ray")));

    if (isTwinEnrolledFirst) {
      family.sendInOrder(List.of(twin));
      assertThat(family.send(corrected)).isEqualTo(PatientOutcome.Status.CONTRADICTED);
    } else {
      family.sendInOrder(List.of(corrected, twin));
      assertThat(family.readOutcome(corrected)).isEqualTo("flagged");
    }
    assertThat(match.listItemPatientIds("pharmacy")).containsExactly(family.formatId("twin"));
  }

  @Test
  void aTwinWhoIsEnrolledDuringTheLinksEntryFlagsIt() {
    var family = new Family();
    Entry patient = createPatient("p", "lab", "Jack Ray");
    family.sendInOrder(List.of(createMember("m", "John Ray", true)));
    Stream<PatientStatement> others =
        IntStream.range(0, 20)
            .mapToObj(index -> MatchLedger.parseStatement("o" + index, ";;;4HX2KM7W" + index));
    PatientStatement statement =
        IdentityLedger.createUpdate(
            family.formatId("p"),
            Demographics.newBuilder().setName("Jack Ray").setBirthDate(family.birthDate).build(),
            family.listStrongIds(patient).getFirst());

    new Ledger(
            match.scenario.cluster.connectGateway(
                _ -> {},
                () -> family.sendInOrder(List.of(createMember("twin", "Jack Ray", false)))))
        .getPatients()
        .registerPatients(
            ROOT,
            "lab",
            Stream.concat(Stream.of(statement), others).toList(),
            new PatientService.Options(false, false));

    assertThat(family.readOutcome(patient)).isEqualTo("flagged");
  }

  @Test
  void aTwinWhoIsEnrolledDuringTheMatchersBatchFlagsItsSibling() {
    List<Family> families = List.of(new Family(), new Family());
    Entry patient = createPatient("p", "lab", "Jack Ray");
    Entry twin = createMember("twin", "Jack Ray", false);
    families.forEach(
        family -> family.sendInOrder(List.of(createMember("m", "John Ray", true), patient)));
    families.getFirst().send(twin);
    Cluster gateway =
        match.scenario.cluster.connectGateway(_ -> {}, () -> families.getLast().send(twin));
    gateway.awaitCatalog(gateway.commitBarrier().index());

    new Matcher(gateway).completeTasks(100);

    assertThat(families).map(family -> family.readOutcome(patient)).containsOnly("flagged");
  }

  @Test
  void aSecondNumberLinksAlthoughADuplicateHasTheMembersFirst() {
    var family = new Family();
    Entry patient = new Entry("p", "lab", "John Ray", false, 1, false);

    family.sendInOrder(
        List.of(
            createPatient("duplicate", "home", "John Ray"),
            new Entry("m", "home", "John Ray", true, 1, false),
            patient));

    assertThat(family.readOutcome(patient)).isEqualTo("m");
  }

  @Test
  void aResolvedItemIsNotOpenedAgain() {
    var family = new Family();
    Entry patient = createPatient("p", "lab", "Jack Ray");
    family.sendInOrder(
        List.of(
            createMember("m", "John Ray", true), patient, createMember("twin", "Jack Ray", false)));
    Snapshot snapshot =
        new Transactions(match.scenario.cluster.connectGateway(_ -> {}), null)
            .beginRead(ROOT, OptionalLong.empty());
    List<String> itemIds =
        List.of(IdentityLedger.listOpenItems(snapshot, "lab").getFirst().getQuarantineId());
    match
        .ledger
        .getIngestion()
        .ingestBatch(
            ROOT,
            "lab",
            _ ->
                new IngestionService.Batch(
                    "lab", List.of(), OptionalLong.empty(), List.of(), itemIds));

    family.sendInOrder(List.of(createPatient("q", "clinic", "John Ray")));

    assertThat(family.readOutcome(patient)).isEqualTo("m");
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "clinic"})
  void aNumberThatAStewardRemovedLinksNobody(String holderSourceId) {
    var family = new Family();
    // The source "home" enrols its patients.
    family.sendInOrder(
        holderSourceId.equals("home")
            ? List.of(createPatient("m", "home", "John Ray"))
            : List.of(createMember("m", "John Ray", true), createPatient("q", "clinic", "")));

    family.send(createMember("m", "John Ray", false), "medicareNumber");
    family.sendInOrder(List.of(createPatient("p", "lab", "")));

    assertThat(family.readOutcome(createPatient("p", "lab", ""))).isEqualTo("unlinked");
  }

  @Test
  void aNumberThatItsSourceRemovedNeitherKeepsNorMakesALink() {
    Entry member = createMember("m", "Margaret Okafor", true);
    Entry patient = createPatient("p", "lab", "Margaret Brandt");
    Entry corrected = new Entry("p", "lab", "Margaret Brandt", false, 0, false);
    var linked = new Family();
    linked.sendInOrder(List.of(member, patient));
    var unlinked = new Family();
    unlinked.sendInOrder(List.of(patient));

    assertThat(linked.send(corrected, "medicareNumber"))
        .isEqualTo(PatientOutcome.Status.CONTRADICTED);
    assertThat(linked.readOutcome(patient)).isEqualTo("flagged");
    unlinked.send(corrected, "medicareNumber");
    unlinked.sendInOrder(List.of(member));

    assertThat(unlinked.readOutcome(patient)).isEqualTo("unlinked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyPathRefusesAnotherPerson(boolean isDistinguished) {
    match.putMember("m", "Mary Jones; 1941-11-23");
    match
        .ledger
        .getMatches(null)
        .linkPatients(ROOT, List.of(MatchLedger.toLink("m", "first")), false, "crosswalk");
    String person = (isDistinguished ? "Mary Jones" : "Odile Tarrow") + "; 1941-11-23";
    match.sendPatient("m", person);
    if (isDistinguished) {
      match
          .ledger
          .getMatches(null)
          .distinguishPatient(ROOT, "m", MatchLedger.toIdentifier("m"), "a namesake");
    }
    String cause = isDistinguished ? "different people" : "(name)";
    Member enrolled =
        Member.newBuilder().setMemberId("m").addIdentifiers(MatchLedger.toIdentifier("m")).build();

    assertThat(
            match
                .ledger
                .getMatches(null)
                .linkPatients(ROOT, List.of(MatchLedger.toLink("m", "m")), false, "crosswalk")
                .value()
                .getFirst()
                .cause())
        .contains(cause);
    assertThatThrownBy(() ->
            match
                .ledger
                .getSetup()
                .applyEnrolments(ROOT, List.of(new MemberPatch(enrolled, false, false, false))))
        .hasMessageContaining(cause);
    assertThatThrownBy(() ->
            match
                .ledger
                .getPatients()
                .applyEvent(
                    ROOT,
                    "lab",
                    new IdentityEvent(
                        IdentityEvent.Kind.MERGE, "first", "m", match.scenario.getTime(), ""),
                    false))
        .hasMessageContaining(cause);
    assertThat(
            match
                .sendStatements("lab", true, MatchLedger.parseStatement("m", person))
                .getFirst()
                .cause())
        .contains(cause);
  }
}
