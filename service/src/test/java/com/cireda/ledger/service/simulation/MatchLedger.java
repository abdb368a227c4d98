package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchCounts;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.matching.CandidateFilter;
import com.cireda.ledger.service.matching.Matcher;
import com.cireda.ledger.service.migration.IndexBuilder;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.MatchCandidate;
import com.cireda.ledger.service.view.Page;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;

/** Writes people as "name; birth date; sex; Medicare number", and patients of the source "lab". */
final class MatchLedger {
  final ScenarioLedger scenario;
  final Ledger ledger;
  private final Cluster gateway;

  MatchLedger(ScenarioLedger scenario) {
    this.scenario = scenario;
    ledger = scenario.ledger;
    gateway = scenario.cluster.connectGateway(_ -> {});
  }

  static Identifier toIdentifier(String patientId) {
    return Identifier.newBuilder().setSourceId("lab").setPatientId(patientId).build();
  }

  static Link toLink(String memberId, String patientId) {
    return Link.newBuilder().setMemberId(memberId).setIdentifier(toIdentifier(patientId)).build();
  }

  static Member parseMember(String memberId, String person) {
    List<String> fields = Splitter.on(';').trimResults().splitToList(person + ";;;");
    return Member.newBuilder()
        .setMemberId(memberId)
        .setDemographics(
            Demographics.newBuilder()
                .setName(fields.get(0))
                .setBirthDate(fields.get(1))
                .setSex(fields.get(2)))
        .addAllStrongIds(
            PatientStatement.formatStrongId("medicareNumber", fields.get(3)).stream().toList())
        .build();
  }

  static PatientStatement parseStatement(String patientId, String person) {
    Member fields = parseMember("", person);
    return IdentityLedger.createUpdate(
        patientId, fields.getDemographics(), fields.getStrongIdsList().toArray(String[]::new));
  }

  void putMember(String memberId, String person) {
    ledger.getSetup().enrollMembers(ROOT, List.of(parseMember(memberId, person)));
  }

  PatientOutcome.Status sendPatient(String patientId, String person) {
    return sendStatements("lab", false, parseStatement(patientId, person)).getFirst().status();
  }

  List<PatientOutcome> sendStatements(
      String sourceId, boolean enroll, PatientStatement... statements) {
    return ledger
        .getPatients()
        .registerPatients(
            ROOT, sourceId, List.of(statements), new PatientService.Options(enroll, false))
        .value();
  }

  /** Runs the matcher until it has no task, and returns the system time. */
  long runMatcher() {
    var _ = new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
    var indexBuilder = new IndexBuilder(gateway);
    var matcher = new Matcher(gateway);
    boolean hasWork = true;
    while (hasWork) {
      hasWork = indexBuilder.advanceMatchIndexes() || matcher.completeTasks(3);
    }
    return scenario.getTime();
  }

  /** Returns the patient's member after matching, or empty. */
  String findMemberId(String patientId) {
    return ledger
        .getIdentity()
        .lookUpLinks(ROOT, List.of(toIdentifier(patientId)), OptionalLong.of(runMatcher()))
        .value()
        .getFirst()
        .getMemberId();
  }

  List<String> listItemPatientIds(String sourceId) {
    Snapshot snapshot =
        new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
            .beginRead(ROOT, OptionalLong.empty());
    return IdentityLedger.listOpenItems(snapshot, sourceId).stream()
        .flatMap(item -> item.getPatientIdsList().stream())
        .toList();
  }

  MatchCounts getCounts(long asOf) {
    return Objects.requireNonNull(
        ledger.getCandidates().getCounts(ROOT, OptionalLong.of(asOf)).value().get("lab"));
  }

  List<String> listCandidates() {
    return listCandidates(CandidateFilter.ALL, runMatcher(), 100);
  }

  /** Formats each as "grade member other". */
  List<String> listCandidates(CandidateFilter filter, long asOf, int limit) {
    return readPages(asOf, limit, page -> ledger.getCandidates().listCandidates(ROOT, filter, page))
        .stream()
        .map(candidate ->
            String.join(
                " ",
                candidate.getGrade().name(),
                candidate.member().getMemberId(),
                switch (candidate) {
                  case MatchCandidate.Patient item -> item.patient().getIdentifier().getPatientId();
                  case MatchCandidate.Duplicate item -> item.otherMember().getMemberId();
                }))
        .toList();
  }

  static <T> List<T> readPages(long asOf, int limit, Function<PageRequest, Page<T>> reader) {
    var items = new ArrayList<T>();
    for (String cursor = ""; cursor != null; ) {
      Page<T> page = reader.apply(new PageRequest(OptionalLong.of(asOf), cursor, limit));
      assertThat(page.items()).hasSizeLessThanOrEqualTo(limit);
      items.addAll(page.items());
      cursor = page.nextCursor();
    }
    return items;
  }

  void mergeMember(String fromId, String intoId) {
    ledger
        .getIdentity()
        .commitChange(
            ROOT,
            IdentityChange.newBuilder()
                .setChangeId("merge")
                .setFromMemberId(fromId)
                .setIntoMemberId(intoId)
                .build());
  }

  void splitMember(String fromId, List<Identifier> identifiers, String intoId) {
    ledger
        .getIdentity()
        .commitChange(
            ROOT,
            IdentityChange.newBuilder()
                .setChangeId("split")
                .setKind(IdentityChange.Kind.SPLIT)
                .setFromMemberId(fromId)
                .setIntoMemberId(intoId)
                .addAllIdentifiers(identifiers)
                .build());
  }
}
