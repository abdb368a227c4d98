package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.PatientStatement.Outcome;
import com.cireda.ledger.client.api.PatientStatement.PatientNumber;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the ledger resolve, check and enrol the patients of records before they are sent. Not
 * thread-safe.
 */
final class PatientRegistrar {
  private static final int CACHE_SIZE_MAX = 100_000;
  private static final String CONTRADICTED = "contradicted";

  /** A statement, which consecutive records of a patient share, and its outcome once it is sent. */
  private static final class Registration {
    final PatientStatement statement;
    @Nullable Outcome outcome;

    Registration(PatientStatement statement) {
      this.statement = statement;
    }

    Outcome getOutcome() {
      return Objects.requireNonNull(outcome);
    }
  }

  private final SourceSession session;
  private final ReadOptions options;
  private final LoadCounts counts;
  private final Map<PatientNumber, Registration> latest = new HashMap<>();
  private final List<Registration> unsent = new ArrayList<>();

  /**
   * Patients whose own record contradicts their member. Records that refer to them are withheld.
   */
  private @Nullable Set<String> disputedIds;

  /**
   * By patient, the digests of this input's disputed records. No other record ends their dispute.
   */
  private final SetMultimap<String, String> disputedDigests = HashMultimap.create();

  private final Map<String, String> openItemIdsByDigest = new HashMap<>();
  private final String inputId;

  PatientRegistrar(SourceSession session, ReadOptions options, String inputId, LoadCounts counts) {
    this.inputId = inputId;
    this.session = session;
    this.options = options;
    this.counts = counts;
  }

  /** Replaces each of {@code items} by the form in which it may be sent. */
  void registerPatients(List<LoadItem> items, boolean enroll) {
    if (latest.size() > CACHE_SIZE_MAX) {
      latest.clear();
    }
    WrappedIds.restoreLinkedIds(session.patients(), items, enroll);
    List<List<Registration>> registrations =
        items.stream().map(item -> addStatements(item, enroll)).toList();
    sendUnsent(enroll);
    for (int index = 0; index < items.size(); index++) {
      if (registrations.get(index).isEmpty() && !items.get(index).record().describesPatient()) {
        withholdIfDisputed(items.get(index));
      } else {
        items.set(index, applyOutcomes(items.get(index), registrations.get(index)));
      }
    }
    addPossiblePatients(items, registrations);
  }

  private void sendUnsent(boolean enroll) {
    unsent.stream()
        .gather(Gatherers.windowFixed(PatientClient.MAX_STATEMENT_COUNT))
        .forEach(chunk ->
            Tasks.sendIsolatingRefusals(
                chunk,
                part -> sendStatements(part, enroll),
                (refused, refusal) ->
                    refused.outcome =
                        new Outcome(
                            refused.statement.patientId(),
                            CONTRADICTED,
                            "the patient was refused: " + refusal.getMessage())));
    unsent.clear();
  }

  /** A failed record whose patient is uncertain names the member of each of its identifiers. */
  private void addPossiblePatients(List<LoadItem> items, List<List<Registration>> registrations) {
    Map<Registration, Translation> lookups = new LinkedHashMap<>();
    for (int index = 0; index < items.size(); index++) {
      LoadItem item = items.get(index);
      for (Registration registration : registrations.get(index)) {
        if (item.hasErrors()
            && Set.of(CONTRADICTED, "unlinked").contains(registration.getOutcome().status())) {
          PatientStatement statement = registration.statement;
          Stream.concat(
                  Stream.of(statement.toNumber()),
                  Objects.requireNonNullElse(statement.otherIds(), List.<PatientNumber>of())
                      .stream())
              .forEach(number ->
                  lookups.put(
                      new Registration(PatientStatement.of(number, "lookup")), item.translation()));
        }
      }
    }
    unsent.addAll(lookups.keySet());
    sendUnsent(false);
    lookups.forEach((lookup, translation) -> {
      if (lookup.getOutcome().status().equals("linked")) {
        translation.addPossiblePatient(lookup.getOutcome().patientId());
      }
    });
  }

  /** Call after an identity change, which may change any outcome. */
  void clearCache() {
    latest.clear();
  }

  private List<Registration> addStatements(LoadItem item, boolean enroll) {
    List<Instruction.Patient> patients = item.listInstructions(Instruction.Patient.class);
    if (!patients.isEmpty()) {
      return patients.stream().map(patient -> addStatement(patient.statement())).toList();
    }
    if (enroll) {
      for (Observation fact : item.translation().getObservations()) {
        var number = new PatientNumber(fact.patientId(), null);
        if (fact.status() == null && !latest.containsKey(number)) {
          addStatement(PatientStatement.of(number, "reference"));
        }
      }
    }
    return List.of();
  }

  private Registration addStatement(PatientStatement statement) {
    Registration registration = latest.get(statement.toNumber());
    if (registration == null || !registration.statement.equals(statement)) {
      registration = new Registration(statement);
      latest.put(statement.toNumber(), registration);
      unsent.add(registration);
    }
    return registration;
  }

  private void sendStatements(List<Registration> registrations, boolean enroll) {
    List<Outcome> outcomes =
        session
            .getPatientClient(options)
            .registerPatients(
                registrations.stream().map(registration -> registration.statement).toList(),
                enroll,
                options.confirmPatient());
    for (int index = 0; index < outcomes.size(); index++) {
      registrations.get(index).outcome = outcomes.get(index);
      counts.enrolledCount += outcomes.get(index).status().equals("enrolled") ? 1 : 0;
    }
  }

  private LoadItem applyOutcomes(LoadItem item, List<Registration> registrations) {
    Map<PatientNumber, String> patientIds = new HashMap<>();
    boolean contradicted = false;
    for (Registration registration : registrations) {
      Outcome outcome = registration.getOutcome();
      contradicted |= outcome.status().equals(CONTRADICTED);
      if (!outcome.patientId().equals(registration.statement.patientId())) {
        patientIds.put(registration.statement.toNumber(), outcome.patientId());
      }
    }
    // Record ids may contain the patient id, so the record is translated again.
    Translation translation =
        patientIds.isEmpty() ? item.translation() : item.record().translate(patientIds);
    if (item.format() == Format.HL7V2 || !patientIds.isEmpty()) {
      translation.getObservations().replaceAll(fact -> addSentNumber(fact, registrations));
    }
    // Every HL7 message has its own demographics; other formats describe a patient once.
    boolean isUnchecked =
        registrations.stream()
            .allMatch(registration ->
                Set.of("lookup", "hint")
                    .contains(String.valueOf(registration.statement.purpose())));
    String disputeId =
        item.record().describesPatient()
            ? updateDisputes(item, contradicted || (isUnchecked && item.hasErrors()))
            : item.assignedId();
    if (contradicted) {
      translation.discardEffects();
    }
    registrations.stream()
        .flatMap(registration -> Optional.ofNullable(registration.getOutcome().cause()).stream())
        .distinct()
        .forEach(translation::addError);
    return new LoadItem(item.file(), item.format(), item.record(), translation, disputeId);
  }

  /** Omits the number if the record names the patient of {@code fact} by several. */
  private static Observation addSentNumber(Observation fact, List<Registration> registrations) {
    List<String> numbers =
        registrations.stream()
            .filter(registration -> registration.getOutcome().patientId().equals(fact.patientId()))
            .map(registration -> registration.statement)
            .map(sent ->
                sent.authority() == null
                    ? sent.patientId()
                    : sent.patientId() + '^' + sent.authority())
            .distinct()
            .toList();
    return numbers.size() == 1 ? fact.withSentPatientId(numbers.getFirst()) : fact;
  }

  /**
   * Returns the quarantine id of a disputed record. Once that is resolved, other input opens a new
   * item.
   */
  private @Nullable String updateDisputes(LoadItem item, boolean isDisputed) {
    Set<String> disputed = getDisputedIds();
    List<String> patientIds = item.translation().listPatientIds();
    if (!isDisputed && patientIds.stream().noneMatch(disputed::contains)) {
      return null;
    }
    String digest = LoadItem.computeDigest(item.record().content().get());
    for (String patientId : patientIds) {
      if (isDisputed) {
        disputedDigests.put(patientId, digest);
        disputed.add(patientId);
      } else {
        disputedDigests.remove(patientId, digest);
        if (!disputedDigests.containsKey(patientId)) {
          disputed.remove(patientId);
        }
      }
    }
    return isDisputed
        ? openItemIdsByDigest.getOrDefault(
            digest, LoadItem.DISPUTE_PREFIX + LoadItem.computeDigest(digest + inputId))
        : null;
  }

  private void withholdIfDisputed(LoadItem item) {
    if (item.format() != Format.HL7V2
        && !getDisputedIds().isEmpty()
        && !item.translation().getObservations().isEmpty()
        && item.translation().listPatientIds().stream().anyMatch(getDisputedIds()::contains)) {
      item.translation().discardEffects();
      item.translation()
          .addError(
              "the patient's own record is quarantined, because it may describe another person; replay or resolve that item first");
    }
  }

  private Set<String> getDisputedIds() {
    if (disputedIds == null) {
      disputedIds = new HashSet<>();
      for (QuarantineItem item : session.listDisputes()) {
        disputedIds.addAll(Objects.requireNonNullElse(item.patientIds(), List.of()));
        openItemIdsByDigest.put(
            LoadItem.computeDigest(Objects.toString(item.content(), "")), item.quarantineId());
      }
    }
    return disputedIds;
  }
}
