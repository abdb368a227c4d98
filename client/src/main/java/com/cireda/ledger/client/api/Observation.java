package com.cireda.ledger.client.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One revision of a source record.
 *
 * @param reissueRevision the revision that it also takes if it is a new report after a retraction
 * @param prefix whether a retraction also covers the records whose ids start with {@code recordId}
 * @param groupPrefix a prefix of {@code recordId} whose retraction covers it under any patient id
 * @param restatementRevision the revision that it also takes if the record is retracted below that
 * @param otherCodings further codings of the concept that {@code system} and {@code code} name
 * @param value a {@link Number} or a {@link String}
 * @param validFrom RFC 3339, or a partial date in the source's time zone
 * @param patient demographics; if they contradict the member's, the row is quarantined
 * @param formerReading what release 0.1.0 read from the same record, which this row replaces
 * @param inherits start if {@code validFrom} is an upper bound; content for a retraction that only
 *     ends the record at {@code validTo}
 * @param sentPatientId the patient number in the source's message, if it is not {@code patientId}
 * @param details what else a reader must know, such as a reaction or a comment on a result
 * @param securityLabels the codes by which the source marks the record as confidential
 */
public record Observation(
    String patientId,
    String recordId,
    long revision,
    @Nullable Long reissueRevision,
    @Nullable String status,
    @Nullable Boolean prefix,
    @Nullable String groupPrefix,
    @Nullable Namespace namespace,
    @Nullable Tie tie,
    @Nullable Long restatementRevision,
    @Nullable String type,
    @Nullable String system,
    @Nullable String code,
    @Nullable String display,
    @Nullable List<Coding> otherCodings,
    @Nullable Object value,
    @Nullable String unit,
    @Nullable String comparator,
    @Nullable String validFrom,
    @Nullable String validTo,
    @Nullable Integer daysSupply,
    @Nullable Boolean negated,
    @Nullable List<String> qualifiers,
    @Nullable Patient patient,
    @Nullable Observation formerReading,
    @Nullable Instance instance,
    @Nullable Order order,
    @Nullable String inherits,
    @Nullable EarlierReading earlierReading,
    @Nullable Clock clock,
    @Nullable Event event,
    @Nullable Delivery delivery,
    @Nullable String sentPatientId,
    @Nullable String directions,
    @Nullable String prescriber,
    @Nullable Relation relation,
    @Nullable String details,
    @Nullable List<String> securityLabels) {

  /** Creates a row without security labels. */
  public Observation(
      String patientId,
      String recordId,
      long revision,
      @Nullable Long reissueRevision,
      @Nullable String status,
      @Nullable Boolean prefix,
      @Nullable String groupPrefix,
      @Nullable Namespace namespace,
      @Nullable Tie tie,
      @Nullable Long restatementRevision,
      @Nullable String type,
      @Nullable String system,
      @Nullable String code,
      @Nullable String display,
      @Nullable List<Coding> otherCodings,
      @Nullable Object value,
      @Nullable String unit,
      @Nullable String comparator,
      @Nullable String validFrom,
      @Nullable String validTo,
      @Nullable Integer daysSupply,
      @Nullable Boolean negated,
      @Nullable List<String> qualifiers,
      @Nullable Patient patient,
      @Nullable Observation formerReading,
      @Nullable Instance instance,
      @Nullable Order order,
      @Nullable String inherits,
      @Nullable EarlierReading earlierReading,
      @Nullable Clock clock,
      @Nullable Event event,
      @Nullable Delivery delivery,
      @Nullable String sentPatientId,
      @Nullable String directions,
      @Nullable String prescriber,
      @Nullable Relation relation,
      @Nullable String details) {
    this(
        patientId,
        recordId,
        revision,
        reissueRevision,
        status,
        prefix,
        groupPrefix,
        namespace,
        tie,
        restatementRevision,
        type,
        system,
        code,
        display,
        otherCodings,
        value,
        unit,
        comparator,
        validFrom,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        patient,
        formerReading,
        instance,
        order,
        inherits,
        earlierReading,
        clock,
        event,
        delivery,
        sentPatientId,
        directions,
        prescriber,
        relation,
        details,
        null);
  }

  /** Creates a row without a relation or details. */
  public Observation(
      String patientId,
      String recordId,
      long revision,
      @Nullable Long reissueRevision,
      @Nullable String status,
      @Nullable Boolean prefix,
      @Nullable String groupPrefix,
      @Nullable Namespace namespace,
      @Nullable Tie tie,
      @Nullable Long restatementRevision,
      @Nullable String type,
      @Nullable String system,
      @Nullable String code,
      @Nullable String display,
      @Nullable List<Coding> otherCodings,
      @Nullable Object value,
      @Nullable String unit,
      @Nullable String comparator,
      @Nullable String validFrom,
      @Nullable String validTo,
      @Nullable Integer daysSupply,
      @Nullable Boolean negated,
      @Nullable List<String> qualifiers,
      @Nullable Patient patient,
      @Nullable Observation formerReading,
      @Nullable Instance instance,
      @Nullable Order order,
      @Nullable String inherits,
      @Nullable EarlierReading earlierReading,
      @Nullable Clock clock,
      @Nullable Event event,
      @Nullable Delivery delivery,
      @Nullable String sentPatientId,
      @Nullable String directions,
      @Nullable String prescriber) {
    this(
        patientId,
        recordId,
        revision,
        reissueRevision,
        status,
        prefix,
        groupPrefix,
        namespace,
        tie,
        restatementRevision,
        type,
        system,
        code,
        display,
        otherCodings,
        value,
        unit,
        comparator,
        validFrom,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        patient,
        formerReading,
        instance,
        order,
        inherits,
        earlierReading,
        clock,
        event,
        delivery,
        sentPatientId,
        directions,
        prescriber,
        null,
        null);
  }

  /** Creates a row without directions or a prescriber. */
  public Observation(
      String patientId,
      String recordId,
      long revision,
      @Nullable Long reissueRevision,
      @Nullable String status,
      @Nullable Boolean prefix,
      @Nullable String groupPrefix,
      @Nullable Namespace namespace,
      @Nullable Tie tie,
      @Nullable Long restatementRevision,
      @Nullable String type,
      @Nullable String system,
      @Nullable String code,
      @Nullable String display,
      @Nullable List<Coding> otherCodings,
      @Nullable Object value,
      @Nullable String unit,
      @Nullable String comparator,
      @Nullable String validFrom,
      @Nullable String validTo,
      @Nullable Integer daysSupply,
      @Nullable Boolean negated,
      @Nullable List<String> qualifiers,
      @Nullable Patient patient,
      @Nullable Observation formerReading,
      @Nullable Instance instance,
      @Nullable Order order,
      @Nullable String inherits,
      @Nullable EarlierReading earlierReading,
      @Nullable Clock clock,
      @Nullable Event event,
      @Nullable Delivery delivery,
      @Nullable String sentPatientId) {
    this(
        patientId,
        recordId,
        revision,
        reissueRevision,
        status,
        prefix,
        groupPrefix,
        namespace,
        tie,
        restatementRevision,
        type,
        system,
        code,
        display,
        otherCodings,
        value,
        unit,
        comparator,
        validFrom,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        patient,
        formerReading,
        instance,
        order,
        inherits,
        earlierReading,
        clock,
        event,
        delivery,
        sentPatientId,
        null,
        null);
  }

  /** Creates a row without an event or a delivery. */
  public Observation(
      String patientId,
      String recordId,
      long revision,
      @Nullable Long reissueRevision,
      @Nullable String status,
      @Nullable Boolean prefix,
      @Nullable String groupPrefix,
      @Nullable Namespace namespace,
      @Nullable Tie tie,
      @Nullable Long restatementRevision,
      @Nullable String type,
      @Nullable String system,
      @Nullable String code,
      @Nullable String display,
      @Nullable List<Coding> otherCodings,
      @Nullable Object value,
      @Nullable String unit,
      @Nullable String comparator,
      @Nullable String validFrom,
      @Nullable String validTo,
      @Nullable Integer daysSupply,
      @Nullable Boolean negated,
      @Nullable List<String> qualifiers,
      @Nullable Patient patient,
      @Nullable Observation formerReading,
      @Nullable Instance instance,
      @Nullable Order order,
      @Nullable String inherits,
      @Nullable EarlierReading earlierReading,
      @Nullable Clock clock) {
    this(
        patientId,
        recordId,
        revision,
        reissueRevision,
        status,
        prefix,
        groupPrefix,
        namespace,
        tie,
        restatementRevision,
        type,
        system,
        code,
        display,
        otherCodings,
        value,
        unit,
        comparator,
        validFrom,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        patient,
        formerReading,
        instance,
        order,
        inherits,
        earlierReading,
        clock,
        null,
        null,
        null);
  }

  /** Creates a row that its record id and revision identify and order. */
  public Observation(
      String patientId,
      String recordId,
      long revision,
      @Nullable Long reissueRevision,
      @Nullable String status,
      @Nullable Boolean prefix,
      @Nullable String groupPrefix,
      @Nullable Namespace namespace,
      @Nullable Tie tie,
      @Nullable Long restatementRevision,
      @Nullable String type,
      @Nullable String system,
      @Nullable String code,
      @Nullable String display,
      @Nullable List<Coding> otherCodings,
      @Nullable Object value,
      @Nullable String unit,
      @Nullable String comparator,
      @Nullable String validFrom,
      @Nullable String validTo,
      @Nullable Integer daysSupply,
      @Nullable Boolean negated,
      @Nullable List<String> qualifiers,
      @Nullable Patient patient,
      @Nullable Observation formerReading) {
    this(
        patientId,
        recordId,
        revision,
        reissueRevision,
        status,
        prefix,
        groupPrefix,
        namespace,
        tie,
        restatementRevision,
        type,
        system,
        code,
        display,
        otherCodings,
        value,
        unit,
        comparator,
        validFrom,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        patient,
        formerReading,
        null,
        null,
        null,
        null,
        null);
  }

  /**
   * Tells apart the records that share an id. {@code role} is provisional, original, update or
   * correction.
   */
  public record Instance(
      String role,
      @Nullable String id,
      @Nullable String label,
      @Nullable String time,
      @Nullable Boolean recurring,
      @Nullable String baseId,
      @Nullable Integer count,
      @Nullable String groupTime,
      @Nullable String groupLabel,
      @Nullable String requestId) {
    /** Creates an instance whose group has no other time, and no label. */
    public Instance(
        String role,
        @Nullable String id,
        @Nullable String label,
        @Nullable String time,
        @Nullable Boolean recurring,
        @Nullable String baseId,
        @Nullable Integer count) {
      this(role, id, label, time, recurring, baseId, count, null, null, null);
    }

    /** Creates an instance without a time. Empty texts are not stated. */
    public static Instance of(String role, String id, String label) {
      return new Instance(
          role, id.isEmpty() ? null : id, label.isEmpty() ? null : label, null, null, null, null);
    }
  }

  /** Orders this version and those with revisions in {@code [from, to)}, or with a counter. */
  public record Order(
      long from,
      long to,
      @Nullable Long counter,
      @Nullable Boolean dated,
      @Nullable String sentAt,
      @Nullable String currentAt) {}

  /**
   * The epoch {@code second} from which the row's revisions were computed, at four per second, so
   * that they keep their order when the source's time zone changes.
   *
   * @param zone source, message or own: what gave the time its UTC offset
   * @param prefix of the record ids whose revisions are compared with the row's
   * @param localRecordTime the time in the instance or record id, if it is in the source's zone
   * @param localSentAt whether the order's {@code sentAt} is in the source's zone
   * @param precisionSeconds of an event, how many seconds its time covers, such as 60 for a minute
   */
  public record Clock(
      long second,
      String zone,
      @Nullable String prefix,
      @Nullable String localRecordTime,
      @Nullable Boolean localSentAt,
      @Nullable Integer precisionSeconds) {
    public Clock(
        long second,
        String zone,
        @Nullable String prefix,
        @Nullable String localRecordTime,
        @Nullable Boolean localSentAt) {
      this(second, zone, prefix, localRecordTime, localSentAt, null);
    }

    public Clock withPrecision(int precisionSeconds) {
      return new Clock(second, zone, prefix, localRecordTime, localSentAt, precisionSeconds);
    }

    @JsonIgnore
    public boolean isLocal() {
      return zone.equals("source");
    }

    public Clock withPrefix(String prefix) {
      return new Clock(second, zone, prefix, localRecordTime, localSentAt, precisionSeconds);
    }

    public Clock withLocalRecordTime(@Nullable String time) {
      return new Clock(second, zone, prefix, time, localSentAt, precisionSeconds);
    }
  }

  /**
   * Marks a row that an earlier release may have read differently. Has the id and revision of
   * release 0.1.0, the start that releases up to 0.4.0 read, and the row that release 0.5.0 read,
   * where they differ.
   */
  public record EarlierReading(
      @Nullable String recordId,
      @Nullable Long revision,
      @Nullable String validFrom,
      @Nullable Observation row) {
    public EarlierReading(
        @Nullable String recordId, @Nullable Long revision, @Nullable String validFrom) {
      this(recordId, revision, validFrom, null);
    }

    public EarlierReading(@Nullable String recordId, @Nullable Long revision) {
      this(recordId, revision, null);
    }
  }

  /**
   * What happened to a visit, an order or a list at the time of the row's {@code clock}.
   *
   * @param kind visit, order, list or measurement
   * @param action start, change, end, reopen, cancel, snapshot, mention, clear, plan or dispute
   * @param listId for a list, the prefix that the record ids of its items share
   * @param sender the facility that sent the row
   * @param inheritsQualifiers whether a visit keeps the qualifiers of its earlier end
   * @param transactionTime of an order, as it was written, because a change may repeat the first
   * @param supplyDays for an end, the days from its time to {@code validTo}; otherwise how long the
   *     order's fills last
   * @param hasBegun whether the row shows that its visit has begun, as a transfer does
   */
  public record Event(
      String kind,
      String action,
      @Nullable String listId,
      @Nullable String sender,
      @Nullable Boolean inheritsQualifiers,
      @Nullable String transactionTime,
      @Nullable Integer supplyDays,
      @Nullable Boolean hasBegun) {
    public Event(
        String kind,
        String action,
        @Nullable String listId,
        @Nullable String sender,
        @Nullable Boolean inheritsQualifiers,
        @Nullable String transactionTime,
        @Nullable Integer supplyDays) {
      this(kind, action, listId, sender, inheritsQualifiers, transactionTime, supplyDays, null);
    }

    public Event(
        String kind,
        String action,
        @Nullable String listId,
        @Nullable String sender,
        @Nullable Boolean inheritsQualifiers) {
      this(kind, action, listId, sender, inheritsQualifiers, null, null);
    }
  }

  /**
   * What a row says about the records with other ids under {@code prefix}.
   *
   * @param role sibling, change, line or version
   * @param codes of a change, one of which its earlier version has
   * @param aliases of a version, the other names of its claim
   * @param replaces the prefixes or aliases that it retracts below {@code replacementRevision}
   * @param time when the claim's services start
   */
  public record Relation(
      String role,
      String prefix,
      @Nullable List<String> codes,
      @Nullable List<String> aliases,
      @Nullable List<String> replaces,
      @Nullable Long replacementRevision,
      @Nullable String time,
      @Nullable List<String> keeps) {
    public static Relation of(String role, String prefix) {
      return new Relation(role, prefix, null, null, null, null, null, null);
    }

    public static Relation ofChange(String prefix, List<String> codes) {
      return new Relation("change", prefix, codes, null, null, null, null, null);
    }
  }

  /**
   * The {@code offset} of a row's message in the file or connection {@code id}.
   *
   * @param resend true if an earlier request had this row of this file
   * @param writtenAt when the file was last written
   */
  public record Delivery(
      String id, long offset, @Nullable Boolean resend, @Nullable Instant writtenAt) {
    public Delivery(String id, long offset) {
      this(id, offset, null, null);
    }
  }

  /** The person whom the sender means. Null fields are not stated. */
  public record Patient(@Nullable String name, @Nullable String birthDate, @Nullable String sex) {}

  /** The issuer of the number in a record id. {@code match} is exact, implied or hint. */
  public record Namespace(String name, String match) {}

  /**
   * The revisions {@code [from, to)}, which the source cannot order. {@code rule} is newContent,
   * arrival or transaction. The row is also tied with a tied retraction of {@code prefix}. A
   * replayed row states the system times between which it was in quarantine.
   */
  public record Tie(
      long from,
      long to,
      String rule,
      @Nullable String prefix,
      @Nullable Instant quarantinedAt,
      @Nullable Instant replayedAt) {
    public Tie(long from, long to, String rule, @Nullable String prefix) {
      this(from, to, rule, prefix, null, null);
    }

    public Tie(long from, long to, String rule) {
      this(from, to, rule, null);
    }
  }

  public static Builder builder(String patientId, String recordId, long revision) {
    return new Builder(patientId, recordId, revision);
  }

  public static Observation ofRetraction(String patientId, String recordId, long revision) {
    return builder(patientId, recordId, revision).status("retracted").build();
  }

  /** Withdraws a record that was filed for the wrong patient, and leaves it with any other. */
  public static Observation ofWrongPatient(String patientId, String recordId, long revision) {
    return builder(patientId, recordId, revision).status("reassigned").build();
  }

  /** Retracts the patient's revisions below {@code revision} under {@code recordIdPrefix}. */
  public static Observation ofPrefixRetraction(
      String patientId, String recordIdPrefix, long revision) {
    return builder(patientId, recordIdPrefix, revision).status("retracted").prefix().build();
  }

  /** Release 0.1.0 kept only the first coding of {@code former}. */
  public Observation withFormerReading(Observation former) {
    return createCopy(
        order,
        otherCodings,
        former.createCopy(former.order, null, null, null, former.tie, null, null),
        earlierReading,
        tie,
        delivery,
        sentPatientId);
  }

  public Observation withEarlierReading(@Nullable EarlierReading reading) {
    return createCopy(order, otherCodings, formerReading, reading, tie, delivery, sentPatientId);
  }

  public Observation withOrder(Order order) {
    return createCopy(
        order, otherCodings, formerReading, earlierReading, tie, delivery, sentPatientId);
  }

  public Observation withDelivery(Delivery delivery) {
    return createCopy(
        order, otherCodings, formerReading, earlierReading, tie, delivery, sentPatientId);
  }

  public Observation withSentPatientId(@Nullable String sentPatientId) {
    return createCopy(
        order, otherCodings, formerReading, earlierReading, tie, delivery, sentPatientId);
  }

  /** Marks a tied row as one that arrives out of its order. */
  public Observation withReplay(Instant quarantinedAt, Instant replayedAt) {
    return tie == null
        ? this
        : createCopy(
            order,
            otherCodings,
            formerReading,
            earlierReading,
            new Tie(tie.from(), tie.to(), tie.rule(), tie.prefix(), quarantinedAt, replayedAt),
            delivery,
            sentPatientId);
  }

  private Observation createCopy(
      @Nullable Order order,
      @Nullable List<Coding> otherCodings,
      @Nullable Observation formerReading,
      @Nullable EarlierReading earlierReading,
      @Nullable Tie tie,
      @Nullable Delivery delivery,
      @Nullable String sentPatientId) {
    return new Observation(
        patientId,
        recordId,
        revision,
        reissueRevision,
        status,
        prefix,
        groupPrefix,
        namespace,
        tie,
        restatementRevision,
        type,
        system,
        code,
        display,
        otherCodings,
        value,
        unit,
        comparator,
        validFrom,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        patient,
        formerReading,
        instance,
        order,
        inherits,
        earlierReading,
        clock,
        event,
        delivery,
        sentPatientId,
        directions,
        prescriber,
        relation,
        details,
        securityLabels);
  }

  /** Sets the optional fields by name. */
  public static final class Builder {
    private final String patientId;
    private final String recordId;
    private final long revision;
    private @Nullable Long reissueRevision;
    private @Nullable String status;
    private @Nullable Boolean prefix;
    private @Nullable String groupPrefix;
    private @Nullable Namespace namespace;
    private @Nullable Tie tie;
    private @Nullable Long restatementRevision;
    private @Nullable String type;
    private @Nullable String system;
    private @Nullable String code;
    private @Nullable String display;
    private final List<Coding> otherCodings = new ArrayList<>();
    private @Nullable Object value;
    private @Nullable String unit;
    private @Nullable String comparator;
    private @Nullable String validFrom;
    private @Nullable String validTo;
    private @Nullable Integer daysSupply;
    private @Nullable Boolean negated;
    private @Nullable List<String> qualifiers;
    private @Nullable Patient patient;
    private @Nullable Instance instance;
    private @Nullable Order order;
    private @Nullable String inherits;
    private @Nullable Clock clock;
    private @Nullable Event event;
    private @Nullable String directions;
    private @Nullable String prescriber;
    private @Nullable String details;
    private @Nullable Relation relation;
    private @Nullable List<String> securityLabels;

    private Builder(String patientId, String recordId, long revision) {
      this.patientId = patientId;
      this.recordId = recordId;
      this.revision = revision;
    }

    public Builder reissueRevision(long reissueRevision) {
      this.reissueRevision = reissueRevision;
      return this;
    }

    public Builder groupPrefix(String groupPrefix) {
      this.groupPrefix = groupPrefix;
      return this;
    }

    public Builder prefix() {
      prefix = true;
      return this;
    }

    public Builder namespace(@Nullable Namespace namespace) {
      this.namespace = namespace;
      return this;
    }

    public Builder tie(@Nullable Tie tie) {
      this.tie = tie;
      return this;
    }

    public Builder restatementRevision(long restatementRevision) {
      this.restatementRevision = restatementRevision;
      return this;
    }

    public Builder status(String status) {
      this.status = status;
      return this;
    }

    public Builder type(String type) {
      this.type = type;
      return this;
    }

    public Builder code(String system, String code) {
      this.system = system;
      this.code = code;
      return this;
    }

    /** Adds a coding after the first, which {@link #code} sets. */
    public Builder otherCoding(String system, String code, @Nullable String display) {
      otherCodings.add(new Coding(system, code, display));
      return this;
    }

    public Builder display(@Nullable String display) {
      this.display = display;
      return this;
    }

    public Builder value(@Nullable Object value, @Nullable String unit) {
      this.value = value;
      this.unit = unit;
      return this;
    }

    public Builder comparator(@Nullable String comparator) {
      this.comparator = comparator;
      return this;
    }

    public Builder validFrom(@Nullable String validFrom) {
      this.validFrom = validFrom;
      return this;
    }

    public Builder validTo(@Nullable String validTo) {
      this.validTo = validTo;
      return this;
    }

    public Builder daysSupply(@Nullable Integer daysSupply) {
      this.daysSupply = daysSupply;
      return this;
    }

    public Builder directions(@Nullable String directions) {
      this.directions = directions;
      return this;
    }

    public Builder details(@Nullable String details) {
      this.details = details;
      return this;
    }

    public Builder securityLabels(List<String> securityLabels) {
      this.securityLabels = securityLabels.isEmpty() ? null : List.copyOf(securityLabels);
      return this;
    }

    public Builder prescriber(@Nullable String prescriber) {
      this.prescriber = prescriber;
      return this;
    }

    public Builder negated(boolean negated) {
      this.negated = negated ? Boolean.TRUE : null;
      return this;
    }

    public Builder qualifier(String qualifier) {
      if (qualifiers == null) {
        qualifiers = new ArrayList<>();
      }
      if (!qualifiers.contains(qualifier)) {
        qualifiers.add(qualifier);
      }
      return this;
    }

    public Builder patient(Patient patient) {
      this.patient = patient;
      return this;
    }

    public Builder instance(@Nullable Instance instance) {
      this.instance = instance;
      return this;
    }

    public Builder order(@Nullable Order order) {
      this.order = order;
      return this;
    }

    public Builder inherits(@Nullable String inherits) {
      this.inherits = inherits;
      return this;
    }

    public Builder clock(@Nullable Clock clock) {
      this.clock = clock;
      return this;
    }

    public Builder event(@Nullable Event event) {
      this.event = event;
      return this;
    }

    public Builder relation(@Nullable Relation relation) {
      this.relation = relation;
      return this;
    }

    public Observation build() {
      return new Observation(
          patientId,
          recordId,
          revision,
          reissueRevision,
          status,
          prefix,
          groupPrefix,
          namespace,
          tie,
          restatementRevision,
          type,
          system,
          code,
          display,
          otherCodings.isEmpty() ? null : List.copyOf(otherCodings),
          value,
          unit,
          comparator,
          validFrom,
          validTo,
          daysSupply,
          negated,
          qualifiers == null ? null : List.copyOf(qualifiers),
          patient,
          null,
          instance,
          order,
          inherits,
          null,
          clock,
          event,
          null,
          null,
          directions,
          prescriber,
          relation,
          details,
          securityLabels);
    }
  }
}
