package com.cireda.ledger.feeds.hl7;

import static com.cireda.ledger.feeds.Directions.addLabel;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.Details;
import com.cireda.ledger.feeds.Hemolysis;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.ResultValue;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates the OBR and OBX segments of one message. */
final class ResultSegments {
  private static final Set<String> FINAL_STATUSES = Set.of("F", "U", "V", "B");
  private static final Set<String> WITHDRAWAL_STATUSES = Set.of("D", "W", "X");

  /** The segments that may separate an OBX from its NTE. */
  private static final Set<String> PARTS_BEFORE_COMMENTS = Set.of("PRT", "TCD", "SID");

  /** The values of OBR-25 that report no result: none, received, in process and scheduled. */
  private static final Set<String> STATUSES_WITHOUT_RESULTS = Set.of("", "O", "I", "S");

  /** Codes that name no test: null flavors, and model-selected fillers. */
  private static final Pattern PLACEHOLDER_CODE =
      Pattern.compile(
          "(?i)UNK(NOWN)?|OTH(ER)?|NI|N/A|NONE|MISC|UN(CODED|MAPPED)|0+|9{4,}|X{2,}|[-?]+");

  /** Encapsulated data, and a pointer to it. */
  private static final Set<String> DOCUMENT_TYPES = Set.of("ED", "RP");

  /** A number whose text has further components, such as a flag, and no exponent. */
  private static final Pattern NUMBER_WITH_SUFFIX =
      Pattern.compile("([<>=]{0,2} ?[+-]?\\d+(?:\\.\\d+)?) ?\\^+\\p{L}.*");

  /** Matches the name of a test whose value is an organism. */
  private static final Pattern ISOLATE_TEST =
      Pattern.compile(
          "(?i)organism|isolate|culture|\\b(?:cult|cx)\\b|(?:bacteri|fung)\\w* identif");

  /** Matches the name of a test of an organism that another result names. */
  private static final Pattern SUSCEPTIBILITY_TEST =
      Pattern.compile("(?i)\\b(?:susc|sensitiv)|\\b(?:MIC|KB)\\b");

  private static final Pattern SUSCEPTIBILITY_VALUE =
      Pattern.compile("(?i)[<>=≤≥ ]*[\\d.].*|[SIR]?|susceptible|sensitive|intermediate|resistant");

  /** Bounds the work per result in an order whose results all share one OBX-4. */
  private static final int MAX_ISOLATE_COUNT = 8;

  private record OrderNumber(
      String value, Observation.@Nullable Namespace namespace, boolean isPlacerNumber) {}

  private record TimeField(Hl7Segment segment, int field) {
    String readTime() {
      return segment.findTime(field).orElseThrow();
    }

    boolean isAmbiguous() {
      return !segment.hasOffset(field) && Times.isInRepeatedHour(readTime(), segment.zone());
    }
  }

  private final MessageContext context;
  private final String factType;
  private final Map<String, Integer> occurrenceCounts = new HashMap<>();

  /** The OBX-14 of each result of the current order, by code and sub-id. */
  private final Map<List<String>, Multiset<String>> timesByCode = new HashMap<>();

  /** The comments on the current order. */
  private List<Hl7Segment> orderComments = List.of();

  /** The comments on the current patient, and on the specimen that precedes its orders. */
  private List<Hl7Segment> patientComments = List.of();

  private List<Hl7Segment> specimenComments = List.of();

  /** The comments that cover the current order, without {@link #orderComments}. */
  private List<Hl7Segment> outerComments = List.of();

  /** OBX-3.1 of the current order's results that are not documents. */
  private List<String> readableCodes = List.of();

  /** ORC-2 of the current order, or empty text. */
  private String controlPlacerNumber = "";

  /** The values that may name an organism of the current order, by their OBX-4. */
  private final SetMultimap<String, String> isolates = LinkedHashMultimap.create();

  ResultSegments(MessageContext context, String factType) {
    this.context = context;
    this.factType = factType;
  }

  void startPatient(List<Hl7Segment> following) {
    patientComments = SharedComments.streamOwnComments(following).toList();
    specimenComments = List.of();
  }

  void startSpecimen(List<Hl7Segment> following) {
    if (context.isSpecimenOriented()) {
      specimenComments = SharedComments.streamOwnComments(following).toList();
    }
  }

  /** A cancelled order may come without OBX segments. */
  void translateOrder(Hl7Segment order, List<Hl7Segment> following) {
    timesByCode.clear();
    isolates.clear();
    Optional<Hl7Segment> control = findOrderControl(following);
    controlPlacerNumber = control.map(segment -> segment.getText(2)).orElse("");
    orderComments = following.stream().takeWhile(segment -> segment.name().equals("NTE")).toList();
    List<Hl7Segment> results =
        following.stream()
            .takeWhile(segment -> !segment.name().equals("OBR") && !segment.name().equals("PID"))
            .filter(segment -> segment.name().equals("OBX") && !segment.getText(11).isEmpty())
            .toList();
    results.forEach(result -> getTimes(result).add(result.getText(14)));
    readableCodes =
        results.stream()
            .filter(result -> !isDocument(result))
            .map(result -> result.getText(3))
            .toList();
    outerComments = listOuterComments(following);
    boolean isCancelledByControl =
        STATUSES_WITHOUT_RESULTS.contains(order.getCode(25))
            && control.filter(OrderControl::isCancellation).isPresent();
    if (isCancelledByControl
        && results.stream().anyMatch(result -> !result.getCode(11).matches("[DINOWX]"))) {
      throw new InvalidRecordException(
          "ORC cancels the order, but an OBX reports a result; state which holds in OBR-25");
    }
    if (order.getCode(25).equals("X") || isCancelledByControl) {
      // ORC cancels only the request. OBR-25 or OBX-11 must withdraw a final result.
      boolean withdrawsResults =
          !isCancelledByControl
              || results.stream()
                  .anyMatch(result -> WITHDRAWAL_STATUSES.contains(result.getCode(11)));
      context.addFact(
          Observation.builder(context.getPatientId(), getOrderPrefix(), getRevision("X"))
              .status("retracted")
              .prefix()
              .clock(
                  context
                      .createClock(order, 22)
                      .withLocalRecordTime(findLocalTime(new TimeField(order, 7))))
              .namespace(getOrderNumber().namespace())
              .instance(
                  new Observation.Instance(
                      withdrawsResults ? "correction" : "provisional",
                      null,
                      null,
                      order.findTime(7).orElse(null),
                      getOrderNumber().isPlacerNumber(),
                      null,
                      null,
                      null,
                      findPanelLabel(order),
                      findPlacerNumber(order))),
          getRevision("X"),
          false);
    }
  }

  /** In OUL^R22 to R24 the ORC follows its OBR, and elsewhere the specimens do. */
  private List<Hl7Segment> listOuterComments(List<Hl7Segment> following) {
    Set<String> ends =
        context.isSpecimenOriented() ? Set.of("OBR", "PID", "SPM") : Set.of("OBR", "PID", "ORC");
    List<Hl7Segment> preceding =
        context.isSpecimenOriented()
            ? List.of()
            : context.listOrderSegments().stream()
                .takeWhile(segment -> !segment.name().equals("OBR"))
                .toList();
    return Streams.concat(
            patientComments.stream(),
            SharedComments.streamGroupComments(preceding),
            SharedComments.streamOwnComments(following).skip(orderComments.size()),
            SharedComments.streamGroupComments(
                following.stream().takeWhile(segment -> !ends.contains(segment.name())).toList()))
        .toList();
  }

  /** Returns the ORC of the current OBR. A further OBR without one does not share it. */
  private Optional<Hl7Segment> findOrderControl(List<Hl7Segment> following) {
    Stream<Hl7Segment> neighbours =
        context.isSpecimenOriented()
            ? following.stream()
            : context.listOrderSegments().reversed().stream().skip(1);
    return neighbours
        .takeWhile(segment -> !Set.of("OBR", "PID").contains(segment.name()))
        .filter(segment -> segment.name().equals("ORC"))
        .findFirst();
  }

  void translateResult(Hl7Segment result, List<Hl7Segment> following) {
    String valueType = result.getCode(2);
    if (isDocument(result)) {
      context.translation.addUnsupported("OBX of type " + valueType);
      translateDocument(result, following);
      return;
    }
    Coding coding = result.getCoding(3);
    String key = formatResultKey(result, coding);
    if (occurrenceCounts.containsKey(key)
        && result.getText(11).isEmpty()
        && !isMeasurement(result, valueType)) {
      // A repeat without a status is a further part of the first, such as its comments.
      context.translation.addUnsupported("OBX that continues a result");
      return;
    }
    // Repeats of one code without a sub-id, such as the lines of a report, are numbered.
    int occurrence = occurrenceCounts.merge(key, 1, Integer::sum);
    String recordId = occurrence == 1 ? key : key + "#" + occurrence;
    if (mayBeRepeated(result)) {
      recordId = key;
    }
    String status = readStatus(result);
    boolean hasValue = !result.getText(5).isEmpty() || !result.getText(5, 2).isEmpty();
    if (status.equals("N")
        || status.equals("O")
        || (!hasValue && (status.equals("U") || (status.equals("X") && mayBeRepeated(result))))) {
      // N and O carry no result, and U confirms the preliminary value, which already stands.
      // An attribute that cannot be obtained now says nothing about its earlier values.
      context.translation.addUnsupported("OBX with status " + status);
      return;
    }
    if (context.hasSegment("OBR") && getRole(status).equals("correction")) {
      context.translation.addCorrectedRecord(recordId, getOrderNumber().namespace());
    }
    long revision = getRevision(status);
    if (WITHDRAWAL_STATUSES.contains(status)) {
      addResult(
          Observation.builder(context.getPatientId(), recordId, revision)
              .status(status.equals("W") && !mayBeRepeated(result) ? "reassigned" : "retracted"),
          result,
          coding,
          following,
          key);
      return;
    }
    boolean pending = status.equals("I");
    Observation.Builder fact =
        coding
            .startObservation(factType, context.getPatientId(), recordId, revision)
            .validFrom(
                findObservationTime(result, following)
                    .or(() ->
                        pending || !context.hasSegment("OBR")
                            ? Optional.of(context.getRecordedTime())
                            : Optional.empty())
                    .orElseThrow(() ->
                        new InvalidRecordException(
                            "OBX-14 and OBR-7 (observation time) are blank")));
    if (pending) {
      fact.qualifier(Qualifiers.PENDING);
    } else {
      readValue(result, valueType)
          .ifPresent(value ->
              value.applyTo(
                  fact,
                  context.translation.chooseReading(
                      ResultUnits.readUnit(result),
                      Translation.Release.V0_5,
                      ResultUnits.readCode(result))));
    }
    if (isUndatedFinal(status)) {
      fact.reissueRevision(context.toRevision(3, context.getRecordedTime(), 0));
    }
    addDetails(fact, result, following);
    if (findTimeField(result, following).filter(TimeField::isAmbiguous).isPresent()) {
      fact.qualifier(Qualifiers.REPEATED_HOUR);
    }
    if (mayBeRepeated(result)) {
      fact.inherits("start");
    }
    addResult(fact, result, coding, following, key);
  }

  private static boolean isDocument(Hl7Segment result) {
    return DOCUMENT_TYPES.contains(result.getCode(2));
  }

  /**
   * States that the test of a document has a result, which the ledger cannot read. Beside readable
   * results, a document is a copy of them unless it has another LOINC code.
   */
  private void translateDocument(Hl7Segment document, List<Hl7Segment> following) {
    Hl7Segment order = context.getSegment("OBR");
    List<Coding> codings =
        Stream.concat(
                readableCodes.isEmpty() ? order.findCoding(4).stream() : Stream.empty(),
                document.findCoding(3).stream()
                    .filter(coding ->
                        readableCodes.isEmpty()
                            || (coding.system().equals(Coding.LOINC)
                                && !readableCodes.contains(document.getText(3)))))
            .toList();
    String status = readStatus(document);
    if (!context.hasSegment("OBR") || Set.of("I", "N", "O").contains(status)) {
      return;
    }
    if (codings.isEmpty() && !readableCodes.isEmpty()) {
      return;
    }
    Coding coding =
        Coding.combineCodings(codings)
            .orElseThrow(() -> new InvalidRecordException("OBX-3 and OBR-4 have no code"));
    // The parts of one document are one fact, which never replaces a readable result.
    String key = getOrderPrefix() + document.getText(3) + "/(document)";
    if (occurrenceCounts.merge(context.getPatientId() + key + order.getText(7), 1, Integer::sum)
        > 1) {
      return;
    }
    long revision = getRevision(status);
    Observation.Builder fact;
    if (WITHDRAWAL_STATUSES.contains(status)) {
      fact =
          Observation.builder(context.getPatientId(), key, revision)
              .status(status.equals("W") ? "reassigned" : "retracted");
    } else {
      fact =
          coding
              .startObservation(factType, context.getPatientId(), key, revision)
              .validFrom(
                  findObservationTime(document, following).orElseGet(context::getRecordedTime))
              .value(Details.DOCUMENT_VALUE, null);
      if (isUndatedFinal(status)) {
        fact.reissueRevision(context.toRevision(3, context.getRecordedTime(), 0));
      }
      addDetails(fact, document, following);
    }
    addResult(fact, document, coding, following, key);
  }

  /** In a corrected report, a test that was not sought has no result, whatever was sent before. */
  private String readStatus(Hl7Segment result) {
    if (isDocument(result) && result.getText(11).isEmpty()) {
      return "F";
    }
    String status = result.requireText(11, "result status").toUpperCase(Locale.ROOT);
    return status.equals("N") && context.getSegment("OBR").getCode(25).equals("C") ? "X" : status;
  }

  /** Without a visit number, only its registration or admission shows that a visit is another. */
  private void addMeasurement(Observation.Builder fact, Hl7Segment result, String status) {
    // An account may cover several registrations, and also the admission that follows one.
    boolean startsVisit =
        (context.getEvent().equals("A04") && context.getSegment("PV1").getText(19).isEmpty())
            || (context.getEvent().equals("A01") && VisitSegments.getVisitId(context).isEmpty());
    String action =
        WITHDRAWAL_STATUSES.contains(status) ? "cancel" : startsVisit ? "start" : "change";
    String label = status.equals("I") ? "" : computeValueDigest(result, result.getCode(2));
    context.addEvent(
        fact.instance(
            Observation.Instance.of(
                getRole(status).equals("correction") ? "correction" : "update", "", label)),
        new Observation.Event("measurement", action, null, null, null));
  }

  private Optional<String> findObservationTime(Hl7Segment result, List<Hl7Segment> following) {
    return findTimeField(result, following).map(TimeField::readTime);
  }

  private Optional<TimeField> findTimeField(Hl7Segment result, List<Hl7Segment> following) {
    return Stream.concat(
            Stream.of(new TimeField(result, 14), new TimeField(context.getSegment("OBR"), 7)),
            streamSpecimens(following).map(specimen -> new TimeField(specimen, 17)))
        .filter(time -> !time.segment().getText(time.field()).isEmpty())
        .findFirst();
  }

  /** An order number may be used again, so its patient and time also identify a result. */
  private void addResult(
      Observation.Builder fact,
      Hl7Segment result,
      Coding coding,
      List<Hl7Segment> following,
      String key) {
    Hl7Segment order = context.getSegment("OBR");
    String status = readStatus(result);
    if (mayBeRepeated(result)) {
      addMeasurement(fact, result, status);
      return;
    }
    if (context.hasSegment("OBR")) {
      String role = getRole(status);
      Multiset<String> counts = getTimes(result);
      int occurrence =
          occurrenceCounts.merge(
              context.getPatientId() + key + "\r" + order.getText(7) + "\r" + result.getText(14),
              1,
              Integer::sum);
      fact.groupPrefix(getOrderPrefix())
          .namespace(getOrderNumber().namespace())
          .instance(
              new Observation.Instance(
                  role,
                  null,
                  occurrence + formatTestNames(result),
                  findObservationTime(result, following).orElse(null),
                  getOrderNumber().isPlacerNumber() || counts.elementSet().size() > 1,
                  key,
                  // The lines of a text may be fewer in its correction.
                  result.getCode(2).equals("NM") || result.getCode(2).equals("SN")
                      ? Integer.valueOf(counts.count(result.getText(14)))
                      : null,
                  order.getText(7).equals(result.getText(14)) || result.getText(14).isEmpty()
                      ? null
                      : findOrderTime(order),
                  findPanelLabel(order),
                  // A result of the wrong patient is wrong under every request.
                  status.equals("W") ? null : findPlacerNumber(order)));
      if (Set.of("C", "D", "W").contains(status)) {
        // The corrected result may have another panel, sub-id or first coding, or a filler number.
        fact.relation(
            Observation.Relation.ofChange(
                getOrderNumber().isPlacerNumber()
                    ? "OBX/"
                    : "OBX/" + getOrderNumber().value() + "/",
                Stream.concat(Stream.of(coding), coding.others().stream())
                    .map(Coding::code)
                    .toList()));
      }
    }
    Observation.Clock clock = context.createClock(order, 22);
    String localTime =
        context.hasSegment("OBR") || !result.getText(14).isEmpty()
            ? findTimeField(result, following).map(this::findLocalTime).orElse(null)
            : clock.isLocal() ? context.getRecordedTime() : null;
    context.addFact(
        fact.clock(clock.withLocalRecordTime(localTime)),
        getRevision(status),
        order.findTime(22).map(this::countSeconds).orElse(0L));
  }

  /** A report with only a date may precede or follow those of that day with a time. */
  private long countSeconds(String reportedAt) {
    return Times.isPartialDate(reportedAt)
        ? Times.toEndInstant(reportedAt, context.getSegment("MSH").zone()).getEpochSecond()
            - context.toSecond(reportedAt)
        : 1;
  }

  /** A result with a time of its own is loaded even if OBR-7 is unreadable. */
  private static @Nullable String findOrderTime(Hl7Segment order) {
    try {
      return order.findTime(7).orElse(null);
    } catch (InvalidRecordException _) {
      return null;
    }
  }

  private @Nullable String findLocalTime(TimeField time) {
    return context.isLocal(time.segment(), time.field()) ? time.readTime() : null;
  }

  private Multiset<String> getTimes(Hl7Segment result) {
    return timesByCode.computeIfAbsent(
        List.of(formatTestCode(result), result.getText(3, 4), result.getText(4)),
        _ -> HashMultiset.create());
  }

  /**
   * Pending and preliminary results rank below every final one. So that a resent final, whose MSH-7
   * is new, cannot undo a correction, a final without OBR-22 ranks below every correction and
   * deletion. The ledger reissues it after a deletion if it is not a resend.
   */
  private long getRevision(String status) {
    String time =
        context.findPastTime(context.getSegment("OBR"), 22).orElseGet(context::getRecordedTime);
    if (FINAL_STATUSES.contains(status)) {
      return context.toRevision(isUndatedFinal(status) ? 2 : 3, time, 0);
    }
    return switch (status) {
      case "I" -> context.toRevision(0, time, 0);
      case "P", "R", "S" -> context.toRevision(1, time, 0);
      case "C", "A" -> context.toRevision(3, time, 1);
      case "D", "W", "X" -> context.toRevision(3, time, 2);
      default ->
          throw new InvalidRecordException("OBX-11 '" + status + "' is not in HL7 table 0085");
    };
  }

  private boolean isUndatedFinal(String status) {
    return FINAL_STATUSES.contains(status) && context.getSegment("OBR").findTime(22).isEmpty();
  }

  /** One accession number may cover several panels, which are cancelled separately. */
  private String getOrderPrefix() {
    return "OBX/" + getOrderNumber().value() + "/" + context.getSegment("OBR").getText(4) + "/";
  }

  /** Tells apart the panels that share a prefix because OBR-4 has no first component. */
  private static @Nullable String findPanelLabel(Hl7Segment order) {
    return order.getText(4).isEmpty() ? hashName(order, 4).orElse(null) : null;
  }

  /** Hashes OBR-2 or else ORC-2, unless it is the order number. One accession may have several. */
  private @Nullable String findPlacerNumber(Hl7Segment order) {
    String number = MessageContext.getFirstNonEmpty(order.getText(2), controlPlacerNumber);
    return (number.isEmpty() || getOrderNumber().isPlacerNumber()) ? null : hashText(number);
  }

  private static String hashText(String text) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(text.toUpperCase(Locale.ROOT)).toString();
  }

  /** Returns OBX-3.1, with what names the test if that is a placeholder. */
  private static String formatTestCode(Hl7Segment result) {
    String code = result.getText(3);
    return PLACEHOLDER_CODE.matcher(code).matches()
        ? hashName(result, 3).map(hash -> code + ":" + hash).orElse(code)
        : code;
  }

  /**
   * Returns the hashes of the alternate code and the text of a local code, which may be a
   * placeholder for several tests. Each follows a caret, and is empty if OBX-3 lacks it.
   */
  private static String formatTestNames(Hl7Segment result) {
    List<String> names =
        Stream.of(4, 2)
            .map(component -> result.getText(3, component).replaceAll("[^\\p{L}\\p{N}]", ""))
            .toList();
    return names.stream().allMatch(String::isEmpty) || result.getText(3).matches("\\d{1,7}-\\d")
        ? ""
        : names.stream()
            .map(name -> "^" + (name.isEmpty() ? "" : hashText(name)))
            .collect(Collectors.joining());
  }

  /** Hashes the alternate code of a coded field, or else its text. */
  private static Optional<String> hashName(Hl7Segment segment, int field) {
    return Optional.of(
            MessageContext.getFirstNonEmpty(
                segment.getText(field, 4), segment.getText(field, 2), segment.getText(field, 5)))
        .filter(name -> !name.isEmpty())
        .map(ResultSegments::hashText);
  }

  private OrderNumber getOrderNumber() {
    for (int field : new int[] {3, 2}) {
      for (String name : List.of("OBR", "ORC")) {
        Hl7Segment order = context.getSegment(name);
        if (!order.getText(field).isEmpty()) {
          return new OrderNumber(
              order.getText(field), context.getNamespace(order.getNamespace(field)), field == 2);
        }
      }
    }
    throw new InvalidRecordException("OBR-3 and OBR-2 (order number) are blank");
  }

  private String formatResultKey(Hl7Segment result, Coding coding) {
    String prefix =
        context.hasSegment("OBR")
            ? getOrderPrefix()
            : "OBX/"
                + context.getPatientId()
                + "/"
                + (mayBeRepeated(result)
                    ? formatVisitKey()
                    : result.findTime(14).orElseGet(context::getRecordedTime))
                + "/";
    return prefix
        + MessageContext.getFirstNonEmpty(formatTestCode(result), coding.code())
        + "/"
        + result.getText(4);
  }

  /** Without a visit, each facility repeats values of its own. */
  private String formatVisitKey() {
    String visitNumber = VisitSegments.getVisitNumber(context);
    return visitNumber.isEmpty() ? "MSH-" + context.getSender() : "PV1-" + visitNumber;
  }

  /**
   * Whether {@code result} is an undated attribute of the patient, such as the weight that each
   * message of a visit repeats. The first message of each run of equal values dates it.
   */
  private boolean mayBeRepeated(Hl7Segment result) {
    return factType.equals("vital") && !context.hasSegment("OBR") && result.getText(14).isEmpty();
  }

  /** Returns empty text for a result without a value. */
  private String computeValueDigest(Hl7Segment result, String valueType) {
    return readValue(result, valueType)
        .map(value ->
            Objects.toString(value.comparator(), "")
                + (value.value() instanceof BigDecimal number
                    ? number.stripTrailingZeros().toPlainString()
                    : value.value()))
        .map(text ->
            Hashing.murmur3_128().hashUnencodedChars(text + '\n' + ResultUnits.readCode(result)))
        .map(hash -> Long.toHexString(hash.asLong()))
        .orElse("");
  }

  private static boolean isMeasurement(Hl7Segment result, String valueType) {
    return valueType.equals("NM")
        || valueType.equals("SN")
        || readValue(result, valueType)
            .filter(value -> value.value() instanceof Number)
            .isPresent();
  }

  private static Optional<ResultValue> readValue(Hl7Segment result, String valueType) {
    List<String> values =
        IntStream.range(0, result.countRepetitions(5))
            .mapToObj(repetition ->
                switch (valueType) {
                  case "SN" -> joinComponents(result, repetition, 4);
                  case "CE", "CWE", "CNE" -> result.getCodedText(5, repetition);
                  case "ST", "TX", "FT" -> result.getFreeText(5, repetition);
                  case "NR" ->
                      result.getText(5, repetition, 1) + " to " + result.getText(5, repetition, 2);
                  default -> joinComponents(result, repetition, valueType.equals("NM") ? 2 : 1);
                })
            .filter(value -> !value.isEmpty())
            .toList();
    if (values.isEmpty()) {
      return Optional.empty();
    }
    String text = String.join("; ", values);
    if (!Set.of("NM", "SN", "ST", "TX", "").contains(valueType)) {
      return Optional.of(new ResultValue(text, null));
    }
    Matcher suffixed = NUMBER_WITH_SUFFIX.matcher(text);
    return Optional.of(ResultValue.parse(suffixed.matches() ? suffixed.group(1) : text));
  }

  /** Joins the first {@code count} components of OBX-5, with a caret between two numbers. */
  private static String joinComponents(Hl7Segment result, int repetition, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(component -> result.getText(5, repetition, component))
        .filter(text -> !text.isEmpty())
        .reduce(
            "",
            (joined, next) ->
                joined + (joined.matches(".*\\d") && next.matches("\\d.*") ? "^" : "") + next);
  }

  /** Reads the flags and comments of this result, and those of its order and specimen. */
  private void addDetails(Observation.Builder fact, Hl7Segment result, List<Hl7Segment> following) {
    List<Hl7Segment> comments =
        following.stream()
            .filter(segment -> !PARTS_BEFORE_COMMENTS.contains(segment.name()))
            .takeWhile(segment ->
                segment.name().equals("NTE")
                    || (segment.name().equals("OBX")
                        && segment.getText(11).isEmpty()
                        && segment.getText(3).equals(result.getText(3))))
            .toList();
    List<Hl7Segment> sharedComments = context.hasSegment("OBR") ? orderComments : List.of();
    List<Hl7Segment> furtherComments =
        context.translation.chooseReading(
            context.hasSegment("OBR")
                ? Stream.concat(outerComments.stream(), specimenComments.stream()).toList()
                : List.of(),
            Translation.Release.V0_5,
            List.of());
    if (Hemolysis.isReported(SegmentDetails.listCommentsWithoutCodes(comments))
        || Hemolysis.isReported(SegmentDetails.listCommentsWithoutCodes(furtherComments))
        || Hemolysis.isReported(SegmentDetails.listCommentsWithoutCodes(sharedComments))
        || streamSpecimens(following)
            .flatMap(specimen -> specimen.streamRepetitions(24))
            .anyMatch("HEM"::equalsIgnoreCase)) {
      fact.qualifier(Qualifiers.HEMOLYZED);
    }
    String text = result.getFreeText(5, 0);
    boolean hasSuffix =
        Set.of("ST", "TX").contains(result.getCode(2))
            && NUMBER_WITH_SUFFIX.matcher(text).matches();
    fact.details(
        Details.formatResult(
            Set.of("P", "R", "S").contains(result.getCode(11)),
            result.streamCodedTexts(8),
            result.getFreeText(7, 0),
            Stream.concat(
                Stream.of(addLabel("For", findIsolate(result)), hasSuffix ? "Sent as " + text : ""),
                streamSpecimens(following)
                    .flatMap(specimen -> specimen.streamCodedTexts(24))
                    .map(condition -> addLabel("Specimen", condition))),
            List.of(
                SegmentDetails.listComments(comments.stream()),
                SegmentDetails.listComments(sharedComments.stream()),
                SegmentDetails.listComments(furtherComments.stream()))));
  }

  /**
   * Returns the organism that {@code result} is about, or empty text. OBR-26 names it, or else one
   * of the earlier results with the same OBX-4.
   */
  private String findIsolate(Hl7Segment result) {
    String subId = result.getText(4);
    String earlierValues =
        isolates.get(subId).stream().limit(MAX_ISOLATE_COUNT).collect(Collectors.joining(" / "));
    if (!subId.isEmpty()
        && Set.of("CE", "CWE", "CNE", "ST").contains(result.getCode(2))
        && namesIsolate(result)) {
      isolates.put(subId, result.getCodedText(5, 0));
      if (earlierValues.isEmpty()) {
        return "";
      }
    }
    return MessageContext.getFirstNonEmpty(
        context.getSegment("OBR").getFreeText(26, 0, 3), earlierValues);
  }

  /** A "culture and sensitivity" names an organism, unless its value is a number or a grade. */
  private static boolean namesIsolate(Hl7Segment result) {
    String name = result.getFreeText(3, 0);
    return ISOLATE_TEST.matcher(name).find()
        && !(SUSCEPTIBILITY_TEST.matcher(name).find()
            && SUSCEPTIBILITY_VALUE.matcher(result.getCodedText(5, 0)).matches());
  }

  private Stream<Hl7Segment> streamSpecimens(List<Hl7Segment> following) {
    return context.isSpecimenOriented()
        ? Stream.of(context.getSegment("SPM"))
        : following.stream()
            .takeWhile(segment -> !Set.of("OBR", "ORC", "PID").contains(segment.name()))
            .filter(segment -> segment.name().equals("SPM"));
  }

  private String getRole(String status) {
    return switch (status) {
      case "I", "P", "R", "S" -> "provisional";
      case "C", "A", "D", "W", "X" -> "correction";
      default -> context.getSegment("OBR").getCode(25).equals("C") ? "correction" : "original";
    };
  }
}
