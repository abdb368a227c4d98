package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.BaseDateTimeType;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.DateTimeType;
import org.hl7.fhir.r4.model.IdType;
import org.hl7.fhir.r4.model.Meta;
import org.hl7.fhir.r4.model.Period;
import org.hl7.fhir.r4.model.Reference;
import org.hl7.fhir.r4.model.Resource;
import org.hl7.fhir.r4.model.Timing;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** The identity that the facts of one resource share, and the conversion of FHIR data types. */
final class ResourceFacts {
  /** Orders versions that have the same time, or none. */
  enum Stage {
    PROVISIONAL(0),
    CURRENT(1),
    AMENDED(2),
    /** Amended in a way that cannot be undone. */
    ENDED(2),
    RETRACTED(3);

    private final int rank;

    Stage(int rank) {
      this.rank = rank;
    }

    long toRevision(long version) {
      return Math.max(0, version) * 4 + rank;
    }
  }

  /** Versions without a time or number have lower revisions, unless their status is final. */
  static final long UNDATED_REVISION_LIMIT = 1 << 20;

  /** Outranks every version of a resource. */
  static final long FINAL_REVISION =
      Stage.RETRACTED.toRevision(Instant.parse("9999-12-31T00:00:00Z").toEpochMilli());

  /**
   * How a resource was delivered.
   *
   * @param isPosted whether a server would assign it a new id
   * @param zone the time zone of its dates
   */
  record Origin(@Nullable Instant exportedAt, boolean isPosted, ZoneId zone) {
    /** The key of a resource's user data. */
    static final String KEY = "origin";
  }

  private final Origin origin;
  final String patientId;
  final String recordId;
  private final Resource resource;
  final Translation translation;
  private Observation.@Nullable Relation relation;
  private @Nullable String earlierStart;

  ResourceFacts(Resource resource, Reference patient, Translation translation) {
    this.resource = resource;
    origin = (Origin) resource.getUserData(Origin.KEY);
    this.translation = translation;
    patientId = getPatientId(patient);
    recordId = resource.fhirType() + "/" + getId(resource);
  }

  ZoneId getZone() {
    return origin.zone();
  }

  long getRevision(Stage stage) {
    long version = getVersion();
    return stage.toRevision(version)
        + (version == 0 && stage.compareTo(Stage.ENDED) >= 0 ? UNDATED_REVISION_LIMIT : 0);
  }

  /** Returns 0 if nothing orders the versions of the resource. */
  private long getVersion() {
    String time = findUpdateTime();
    if (time == null && resource instanceof org.hl7.fhir.r4.model.Observation observation) {
      time = findVersionTime(observation.getIssuedElement(), "issued");
    }
    return time == null ? getCounter() : Instant.parse(time).toEpochMilli();
  }

  private long getCounter() {
    return readCounter(resource);
  }

  /**
   * A versionId is opaque, but where it is a counter it orders versions. Returns 0 for any other.
   */
  static long readCounter(Resource resource) {
    String versionId = String.valueOf(resource.getMeta().getVersionId());
    return versionId.matches("\\d{1,9}") ? Long.parseLong(versionId) : 0;
  }

  @Nullable String findUpdateTime() {
    return findVersionTime(resource.getMeta().getLastUpdatedElement(), "meta.lastUpdated");
  }

  private @Nullable String findVersionTime(BaseDateTimeType time, String field) {
    return time.hasValue()
        ? translation.requirePast(time.getValue().toInstant().toString(), field)
        : null;
  }

  boolean isUndated() {
    return getVersion() == 0;
  }

  /** A counter, or no version at all, cannot be compared with a time or with a final status. */
  private Observation.Order createOrder(long revision, boolean isUnranked) {
    String updatedAt = findUpdateTime();
    boolean hasScale = getVersion() > getCounter();
    return new Observation.Order(
        hasScale || isUnranked
            ? 0
            : Math.max(
                revision + 1,
                isUndated() && revision >= UNDATED_REVISION_LIMIT
                    ? UNDATED_REVISION_LIMIT + 4
                    : UNDATED_REVISION_LIMIT),
        hasScale ? 0 : FINAL_REVISION,
        getCounter() == 0 ? null : getCounter(),
        updatedAt == null ? null : true,
        null,
        origin.exportedAt() == null ? updatedAt : origin.exportedAt().toString());
  }

  /**
   * Whether this is a dated or numbered version of a server's resource, and may not be the first.
   */
  boolean mayOutrankEarlierVersion() {
    return !origin.isPosted() && !isUndated() && getCounter() != 1;
  }

  boolean mayHaveEarlierVersion() {
    Meta meta = resource.getMeta();
    return (findUpdateTime() != null || meta.getVersionId() != null)
        && !"1".equals(meta.getVersionId());
  }

  Observation.Builder startFact(String type, Stage stage, @Nullable Type concept) {
    return startFact(type, stage, getCoding(concept), "");
  }

  Observation.Builder startFact(String type, Stage stage, Coding coding, String recordIdSuffix) {
    // A course can be resumed and a problem can recur, so their statuses have no order.
    String rule =
        Set.of("medicationOrder", "medicationStatement", "condition", "allergy").contains(type)
            ? "arrival"
            : "newContent";
    long revision = getRevision(stage);
    return coding
        .startObservation(type, patientId, recordId + recordIdSuffix, revision)
        .tie(
            getVersion() == 0 && revision < UNDATED_REVISION_LIMIT
                ? new Observation.Tie(0, UNDATED_REVISION_LIMIT, rule)
                : null);
  }

  /** The next row, which is the first of its version, states {@code next}. */
  void setRelation(Observation.Relation next) {
    relation = next;
  }

  /** Releases up to 0.4.0 started the next row at the first of {@code candidates} with a start. */
  void setEarlierStart(@Nullable Type... candidates) {
    try {
      earlierStart = findTime(candidates);
    } catch (InvalidRecordException _) {
      earlierStart = null; // They refused the resource.
    }
  }

  boolean hasUnstatedRelation() {
    return relation != null;
  }

  void addFact(Observation.Builder fact) {
    Observation row = fact.namespace(translation.getNamespace()).relation(relation).build();
    relation = null;
    if (row.status() == null && resource.getMeta().hasSecurity()) {
      fact.securityLabels(MetaLabels.listLabels(resource));
    }
    if (origin.isPosted() && row.prefix() == null) {
      boolean isChange = row.revision() % 4 >= Stage.AMENDED.rank;
      fact.instance(
          new Observation.Instance(
              isChange ? "update" : "original",
              null,
              row.code(),
              row.validFrom(),
              true,
              null,
              null));
    }
    // A version without a fact may come before or after any status.
    row =
        fact.order(createOrder(row.revision(), row.status() != null && row.revision() == 0))
            .build();

    translation.addObservation(
        row.status() != null
            ? row
            : row.withEarlierReading(
                new Observation.EarlierReading(
                    null,
                    null,
                    Objects.equals(earlierStart, row.validFrom()) ? null : earlierStart)));
    earlierStart = null;
  }

  void addRetraction(String recordIdSuffix) {
    addFact(
        Observation.builder(patientId, recordId + recordIdSuffix, getRevision(Stage.RETRACTED))
            .status("retracted"));
  }

  /** Unlike a cancellation, the result is replaced by a later version without a time. */
  Observation.Builder startReversibleRetraction(String recordIdSuffix) {
    long revision = isUndated() ? Stage.RETRACTED.toRevision(0) : getRevision(Stage.RETRACTED);
    return Observation.builder(patientId, recordId + recordIdSuffix, revision)
        .status("retracted")
        .tie(createArrivalTie());
  }

  Observation.@Nullable Tie createArrivalTie() {
    return isUndated() ? new Observation.Tie(0, UNDATED_REVISION_LIMIT, "arrival") : null;
  }

  void addPrefixRetraction(String recordIdPrefix, long revision) {
    addFact(Observation.builder(patientId, recordIdPrefix, revision).status("retracted").prefix());
  }

  /** Retracts another resource, whose versions this one's versionId does not order. */
  void addReplacement(String recordIdPrefix, long revision) {
    translation.addObservation(
        Observation.builder(patientId, recordIdPrefix, revision)
            .status("retracted")
            .prefix()
            .namespace(translation.getNamespace())
            .build());
  }

  /** Counts a version that states no fact, and withdraws the earlier versions. */
  void addVersionWithoutFact(String status) {
    addVersionWithoutFacts(status, List.of(""));
  }

  /** As {@link #addVersionWithoutFact}, for the records with {@code recordIdSuffixes}. */
  void addVersionWithoutFacts(String status, List<String> recordIdSuffixes) {
    translation.addUnsupported(resource.fhirType() + " (" + status + ")");
    if (!origin.isPosted()) {
      for (String suffix : recordIdSuffixes) {
        addFact(
            Observation.builder(patientId, recordId + suffix, getRevision(Stage.PROVISIONAL))
                .status("retracted"));
      }
    }
  }

  /** Returns the first of {@code ends} or, if it follows {@code start}, the last update. */
  @Nullable String findEnd(String start, @Nullable Type... ends) {
    String end = findTime(ends);
    String updatedAt = findUpdateTime();
    return end == null
            && updatedAt != null
            && Instant.parse(updatedAt).isAfter(Times.toInstant(start, ZoneOffset.MIN))
        ? updatedAt
        : end;
  }

  static String getId(Resource resource) {
    if (!resource.getIdElement().hasIdPart()) {
      throw new InvalidRecordException(resource.fhirType() + " has neither an id nor a fullUrl");
    }
    return resource.getIdElement().getIdPart();
  }

  static String getPatientId(Reference patient) {
    String reference = Objects.toString(patient.getReference(), "");
    if (reference.contains("?") || (reference.isEmpty() && patient.hasIdentifier())) {
      throw new InvalidRecordException(
          "the patient reference '"
              + (reference.isEmpty() ? patient.getIdentifier().getValue() : reference)
              + "' is not the identifier of exactly one Patient; import that Patient, then replay this item");
    }
    var id = new IdType(patient.getReference());
    if (!"Patient".equals(id.getResourceType()) || !id.hasIdPart()) {
      throw new InvalidRecordException(
          "the patient reference '"
              + reference
              + "' is neither Patient/ID nor the fullUrl of a Patient in the import");
    }
    if (id.hasBaseUrl()) {
      throw new InvalidRecordException(
          "the patient reference '"
              + patient.getReference()
              + "' may name another server's patient; if it is this source's own, pass --fhir-base "
              + id.getBaseUrl());
    }
    return id.getIdPart();
  }

  static String requireStatus(@Nullable String status) {
    if (status == null) {
      throw new InvalidRecordException("status is missing");
    }
    return status;
  }

  /** Returns the first time among {@code candidates}; a period gives its start. */
  static @Nullable String findTime(@Nullable Type... candidates) {
    for (Type candidate : candidates) {
      if ((candidate instanceof Period period ? period.getStartElement() : candidate)
              instanceof BaseDateTimeType time
          && time.hasValue()) {
        if (Times.isPartialDate(time.getValueAsString())) {
          return time.getValueAsString();
        }
        if (time.getTimeZone() == null) {
          throw new InvalidRecordException(
              "time '" + time.getValueAsString() + "' has no UTC offset, which FHIR requires");
        }
        return time.getValue().toInstant().toString();
      }
    }
    return null;
  }

  static String getTime(String fields, @Nullable Type... candidates) {
    String time = findTime(candidates);
    if (time == null) {
      throw new InvalidRecordException("no valid time: expected " + fields);
    }
    return time;
  }

  /** Reduces a period without a start to its end, and a timing to its first event or its bounds. */
  static @Nullable Type getEventTime(@Nullable Type time) {
    return switch (time) {
      case Period period when findTime(period) == null -> getEnd(period);
      case Timing timing ->
          timing.getEvent().stream()
              .filter(event -> findTime(event) != null)
              .min(Comparator.comparing(DateTimeType::getValue))
              .map(Type.class::cast)
              .orElseGet(() -> getEventTime(timing.getRepeat().getBounds()));
      case null, default -> time;
    };
  }

  static @Nullable Type getEnd(@Nullable Type time) {
    return time instanceof Period period ? period.getEndElement() : null;
  }

  Coding getCoding(@Nullable Type value) {
    if (value instanceof Reference reference) {
      throw new InvalidRecordException(
          "the reference '"
              + reference.getReference()
              + "' is neither contained nor in the import");
    }
    if (!(value instanceof CodeableConcept concept) || concept.isEmpty()) {
      throw new InvalidRecordException("the code is missing");
    }
    return Coding.combineCodings(
            concept.getCoding().stream()
                .filter(coding -> coding.getCode() != null)
                .map(coding ->
                    Coding.of(
                        Objects.toString(coding.getSystem(), ""),
                        coding.getCode(),
                        coding.getDisplay() != null ? coding.getDisplay() : concept.getText()))
                .toList())
        .orElseGet(() -> Coding.of("", toCode(concept), concept.getText()));
  }

  /** As {@link #getCoding}, for a fact that a chart lists. */
  Coding getNamedCoding(@Nullable Type value) {
    return getCoding(value)
        .addText(value instanceof CodeableConcept concept ? concept.getText() : null);
  }

  /** A code map can name a concept that has only a text by that text. */
  private static String toCode(CodeableConcept concept) {
    return concept.getText() != null && concept.getText().matches("\\P{Cc}{1,64}")
        ? concept.getText()
        : "uncoded";
  }

  static boolean hasCode(CodeableConcept concept, String... codes) {
    return concept.getCoding().stream()
        .anyMatch(coding ->
            Arrays.stream(codes).anyMatch(code -> code.equalsIgnoreCase(coding.getCode())));
  }

  /** Returns the text, codes and displays of {@code concept}. */
  static Stream<String> streamTexts(CodeableConcept concept) {
    return Stream.concat(
            Stream.of(concept.getText()),
            concept.getCoding().stream()
                .flatMap(coding -> Stream.of(coding.getCode(), coding.getDisplay())))
        .filter(Objects::nonNull);
  }
}
