package com.cireda.ledger.feeds;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.QuarantineItem;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one record means for the ledger. Its readable parts are loaded even if it has errors. */
public final class Translation {
  /** The release whose reading a translation reproduces. */
  public enum Release {
    /** Only its record ids and revisions are sent. */
    V0_1,
    /** Its whole rows are sent, so that the ledger replaces exactly those. */
    V0_5,
    CURRENT
  }

  /** Marks the cause of a record that must not be replayed unchanged. */
  public static final String TRUNCATION_MARK = "may be truncated";

  /** What an identity change may bring into a chart, or take out of it. */
  public static final List<String> ALL_TYPES =
      List.of(
          "lab",
          "vital",
          "medicationOrder",
          "medicationDispense",
          "medicationStatement",
          "condition",
          "allergy",
          "encounter",
          "procedure",
          "claim");

  private final List<Observation> observations = new ArrayList<>(1);
  private final List<Instruction> instructions = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final List<QuarantineItem.CorrectedRecord> correctedRecords = new ArrayList<>();
  private final List<String> possiblePatientIds = new ArrayList<>();

  private final Map<PatientStatement.PatientNumber, String> patientIds;
  private final Release release;

  /** The earlier releases that read the record differently. */
  private final Set<Release> differingReleases = EnumSet.noneOf(Release.class);

  private Instant present = Instant.now();
  private boolean hasUnknownPatients;
  private boolean changesIdentity;
  private boolean keepsWrappedId;
  private @Nullable String subjectId;
  private Observation.@Nullable Delivery delivery;
  private @Nullable RecordVersion version;
  private Observation.@Nullable Namespace namespace;
  private List<String> partTypes = List.of();
  private List<String> failedTypes = List.of();

  Translation(Map<PatientStatement.PatientNumber, String> patientIds, Release release) {
    this.patientIds = patientIds;
    this.release = release;
  }

  /**
   * Returns {@code current}, for which the {@code earlier} release read {@code former}. If they
   * differ, the record is translated once more with the former values, for the rows that this
   * release stored.
   */
  public <T extends @Nullable Object> T chooseReading(T current, Release earlier, T former) {
    if (!Objects.equals(current, former)) {
      differingReleases.add(earlier);
    }
    return release.compareTo(earlier) <= 0 ? former : current;
  }

  Set<Release> getDifferingReleases() {
    return differingReleases;
  }

  void addFormerReadings(Translation former) {
    // The readings differ in values only, so equal counts mean that their facts correspond.
    for (int index = 0;
        former.observations.size() == observations.size() && index < observations.size();
        index++) {
      Observation fact = observations.get(index);
      Observation formerFact = former.observations.get(index).withEarlierReading(null);
      Observation.EarlierReading known =
          Objects.requireNonNullElse(
              fact.earlierReading(), new Observation.EarlierReading(null, null));
      if (former.release == Release.V0_1) {
        observations.set(
            index,
            fact.withEarlierReading(
                new Observation.EarlierReading(
                    formerFact.recordId().equals(fact.recordId()) ? null : formerFact.recordId(),
                    formerFact.revision() == fact.revision() ? null : formerFact.revision(),
                    known.validFrom(),
                    known.row())));
      } else if (!formerFact.equals(fact.withEarlierReading(null))) {
        observations.set(
            index,
            fact.withEarlierReading(
                new Observation.EarlierReading(
                    known.recordId(), known.revision(), known.validFrom(), formerFact)));
      }
    }
  }

  /** Sets the cluster's time, which may differ from this process's. */
  public void setPresent(Instant present) {
    this.present = present;
  }

  public Instant getPresent() {
    return present;
  }

  /** Returns {@code time}, which orders versions: from the future, it would outrank corrections. */
  public String requirePast(String time, String field) {
    Times.requireNotAfter(time, field, present, "the present");
    return time;
  }

  public String resolvePatientId(PatientStatement.PatientNumber number) {
    return patientIds.getOrDefault(number, number.patientId());
  }

  /** Makes {@link #choosePatientId} return the id as it was sent. */
  public void keepWrappedId() {
    keepsWrappedId = true;
  }

  /** Returns the id of a patient that was sent as {@code sentId}, which may have a wrapper. */
  public String choosePatientId(String sentId, String bareId) {
    if (keepsWrappedId || sentId.equals(bareId)) {
      return sentId;
    }
    addInstruction(new Instruction.WrappedId(sentId, bareId));
    return bareId;
  }

  /** Names the patient of a record that has no {@link Instruction.Patient}. */
  public void setSubjectId(String patientId) {
    subjectId = patientId;
  }

  void setDelivery(Observation.Delivery delivery) {
    this.delivery = delivery;
  }

  public void setVersion(RecordVersion version) {
    this.version = version;
  }

  public @Nullable RecordVersion getVersion() {
    return version;
  }

  /** Names a patient whom a record with errors may concern. */
  public void addPossiblePatient(String patientId) {
    possiblePatientIds.add(patientId);
  }

  /** Names a stored record that this one may move from another patient. */
  public void addCorrectedRecord(String recordId, Observation.@Nullable Namespace issuer) {
    correctedRecords.add(
        new QuarantineItem.CorrectedRecord(recordId, issuer == null ? null : issuer.name()));
  }

  public List<QuarantineItem.CorrectedRecord> getCorrectedRecords() {
    return correctedRecords;
  }

  /** States that the record may concern patients besides {@link #listPatientIds}. */
  public void markUnknownPatients() {
    hasUnknownPatients = true;
  }

  public boolean hasUnknownPatients() {
    return hasUnknownPatients;
  }

  /** Sets the issuer of the record's id, where the record's container states it. */
  public void setNamespace(Observation.Namespace namespace) {
    this.namespace = namespace;
  }

  public Observation.@Nullable Namespace getNamespace() {
    return namespace;
  }

  /** Sets the observation types that the following errors leave unknown. */
  public void setPartTypes(List<String> types) {
    partTypes = types;
  }

  public void addObservation(Observation observation) {
    PlausibleDates.checkDates(observation, present);
    observations.add(delivery == null ? observation : observation.withDelivery(delivery));
    if (observation.value() instanceof String && observation.unit() != null) {
      addInstruction(
          new Instruction.Warning("results with a unit but no number, which rules cannot compare"));
    }
    String system = observation.system();
    if (system != null && system.startsWith(Coding.LOCAL_PREFIX)) {
      addInstruction(
          new Instruction.Warning(
              "facts without a standard code system, which may need a code map"));
    }
  }

  /** Discards what the record would change, because it may be about another patient. */
  public void discardEffects() {
    partTypes =
        Stream.concat(
                partTypes.stream(),
                observations.stream().flatMap(fact -> Optional.ofNullable(fact.type()).stream()))
            .toList();
    observations.clear();
    instructions.removeIf(instruction -> !(instruction instanceof Instruction.Patient));
  }

  /** Quarantines the record whole, so that it does not change its patients either. */
  public void refuseRecord(String cause) {
    discardEffects();
    instructions.replaceAll(
        patient -> new Instruction.Patient(((Instruction.Patient) patient).statement().toHint()));
    addError(cause);
  }

  /** Returns the patients that a quarantine item of this record names. */
  public List<String> listPatientIds() {
    return Stream.concat(
            Stream.concat(Optional.ofNullable(subjectId).stream(), possiblePatientIds.stream()),
            instructions.stream()
                .flatMap(instruction ->
                    instruction instanceof Instruction.Patient(var statement)
                        ? Stream.of(resolvePatientId(statement.toNumber()))
                        : Stream.empty()))
        .distinct()
        .toList();
  }

  public List<String> getFailedTypes() {
    return changesIdentity ? ALL_TYPES : failedTypes;
  }

  public void addInstruction(Instruction instruction) {
    instructions.add(instruction);
    changesIdentity |= instruction instanceof Instruction.IdentityEvent;
  }

  public void addUnsupported(String type) {
    instructions.add(new Instruction.Unsupported(type));
  }

  public void addError(String cause) {
    errors.add(cause);
    failedTypes = Stream.concat(failedTypes.stream(), partTypes.stream()).distinct().toList();
  }

  /** Runs {@code part}; if it is invalid, records the error and lets the other parts proceed. */
  public void translatePart(String name, Runnable part) {
    try {
      part.run();
    } catch (InvalidRecordException e) {
      addError(name + ": " + e.getMessage());
    }
  }

  public List<Observation> getObservations() {
    return observations;
  }

  public List<Instruction> getInstructions() {
    return instructions;
  }

  public List<String> getErrors() {
    return errors;
  }
}
