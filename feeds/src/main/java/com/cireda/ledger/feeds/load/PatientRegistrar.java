package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.PatientStatement.Outcome;
import com.cireda.ledger.client.api.PatientStatement.PatientNumber;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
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

  PatientRegistrar(SourceSession session, ReadOptions options, LoadCounts counts) {
    this.session = session;
    this.options = options;
    this.counts = counts;
  }

  /** Replaces each of {@code items} by the form in which it may be sent. */
  void registerPatients(List<LoadItem> items, boolean enroll) {
    if (latest.size() > CACHE_SIZE_MAX) {
      latest.clear();
    }
    List<List<Registration>> registrations =
        items.stream().map(item -> addStatements(item, enroll)).toList();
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
    for (int index = 0; index < items.size(); index++) {
      if (registrations.get(index).isEmpty()) {
        withholdIfDisputed(items.get(index));
      } else {
        items.set(index, applyOutcomes(items.get(index), registrations.get(index)));
      }
    }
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
    // Every HL7 message has its own demographics; other formats describe a patient once.
    boolean isReferenced =
        item.format() != Format.HL7V2
            && "update".equals(registrations.getFirst().statement.purpose());
    if (contradicted) {
      translation.discardEffects();
    }
    if (isReferenced) {
      translation
          .listPatientIds()
          .forEach(contradicted ? getDisputedIds()::add : getDisputedIds()::remove);
    }
    registrations.stream()
        .flatMap(registration -> Optional.ofNullable(registration.getOutcome().cause()).stream())
        .distinct()
        .forEach(translation::addError);
    return new LoadItem(
        item.file(), item.format(), item.record(), translation, isReferenced && contradicted);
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
      disputedIds = session.readDisputedIds();
    }
    return disputedIds;
  }
}
