package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.SecurityLabels;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a message is loaded, and walks its segments in order. */
final class MessageTranslator {
  /** The message types that are read, each with the segment that it must have. */
  private static final Map<String, String> REQUIRED_SEGMENTS =
      Map.of(
          "ADT", "PID", "ORU", "OBR", "OUL", "OBR", "RDS", "RXD", "RDE", "ORC", "OMP", "ORC", "ORM",
          "ORC");

  private static final Pattern MESSAGE_TYPE = Pattern.compile("[A-Z]\\w\\w");

  /** Acknowledgements, queries, schedules, master files and application management. */
  private static final Pattern ADMINISTRATIVE_TYPES =
      Pattern.compile("(ACK|QRY|QBP|SIU|MFN|PMU|NMD)\\^.*|ADT\\^A20");

  /** ADT events that move or delete data in ways that the ledger cannot repeat. */
  private static final Pattern STEWARD_EVENTS =
      Pattern.compile("A(18|23|29|30|35|36|39|4[1-689]|5[01])");

  private static final List<String> MEDICATION_TYPES =
      List.of("medicationOrder", "medicationDispense");
  private static final Map<String, List<String>> TYPES_BY_SEGMENT =
      Map.of(
          "OBR",
          List.of("lab"),
          "OBX",
          List.of("lab", "vital"),
          "AL1",
          List.of("allergy"),
          "IAM",
          List.of("allergy"),
          "DG1",
          List.of("condition"),
          "PRB",
          List.of("condition"),
          "PR1",
          List.of("procedure"));
  private static final List<String> VISIT_TYPES = List.of("encounter");

  private final MessageParser parser;
  private final @Nullable ZoneId sourceZone;

  MessageTranslator(@Nullable ZoneId zone) {
    parser = new MessageParser(zone);
    sourceZone = zone;
  }

  void translateMessage(String message, Translation translation) {
    List<Hl7Segment> segments = chooseZone(parseMessage(message, translation), translation);
    List<String> types =
        segments.stream().flatMap(segment -> listTypes(segment).stream()).distinct().toList();
    try {
      var context = new MessageContext(segments.getFirst().zone(), translation);
      segments.stream()
          .filter(segment -> segment.name().equals("MSH") || segment.name().equals("EVN"))
          .forEach(context::enterSegment);
      translateContent(segments, context, !types.isEmpty());
      if (!translation.getObservations().isEmpty()) {
        translation.setPartTypes(listMessageTypes(segments));
        UtcMessages.findZoneError(segments).ifPresent(translation::addError);
      }
      segments.stream()
          .filter(segment -> segment.name().equals("ZWM"))
          .forEach(segment -> translateWatermark(segment, segments.getFirst(), translation));
    } catch (RuntimeException e) {
      translation.discardEffects();
      translation.getInstructions().clear();
      IdentitySegments.addLookups(segments, translation);
      throw e;
    } finally {
      translation.setPartTypes(listMessageTypes(segments));
    }
  }

  /** Names the patients and types of a message that is not loaded. */
  void describeMessage(String message, Translation translation) {
    describeSegments(parseMessage(message, translation), translation);
  }

  /** A message with a syntax error still names the patients of its readable segments. */
  private List<Hl7Segment> parseMessage(String message, Translation translation) {
    try {
      return parser.parseSegments(message);
    } catch (InvalidRecordException e) {
      describeSegments(MessageParser.parseReadableSegments(message), translation);
      translation.markUnknownPatients();
      throw e;
    }
  }

  private static void describeSegments(List<Hl7Segment> segments, Translation translation) {
    IdentitySegments.addLookups(segments, translation);
    translation.setPartTypes(listMessageTypes(segments));
  }

  private static boolean changesIdentity(Hl7Segment segment) {
    String event =
        switch (segment.name()) {
          case "MSH" -> segment.getText(9, 2).toUpperCase(Locale.ROOT);
          case "EVN" -> segment.getCode(1);
          default -> "";
        };
    return segment.name().equals("MRG")
        || IdentitySegments.isIdentityEvent(event)
        || STEWARD_EVENTS.matcher(event).matches();
  }

  /** A message without an order may state a stay or a death, whatever else it has. */
  private static List<String> listMessageTypes(List<Hl7Segment> segments) {
    if (segments.stream().anyMatch(MessageTranslator::changesIdentity)) {
      return Translation.ALL_TYPES;
    }
    List<String> types =
        hasSegment(segments, "OBR")
            ? List.of()
            : hasSegment(segments, "ORC") || hasSegment(segments, "RXD")
                ? MEDICATION_TYPES
                : VISIT_TYPES;
    return Stream.concat(
            types.stream(), segments.stream().flatMap(segment -> listTypes(segment).stream()))
        .distinct()
        .toList();
  }

  /** Release 0.1.0 ignored the offset of MSH-7. */
  private List<Hl7Segment> chooseZone(List<Hl7Segment> segments, Translation translation) {
    boolean usesOwnZone = sourceZone != null && !sourceZone.equals(segments.getFirst().zone());
    return usesOwnZone && translation.chooseReading(false, Translation.Release.V0_1, true)
        ? segments.stream()
            .map(segment -> new Hl7Segment(segment.name(), segment.segment(), sourceZone))
            .toList()
        : segments;
  }

  private static void translateContent(
      List<Hl7Segment> segments, MessageContext context, boolean isClinical) {
    Hl7Segment header = segments.getFirst();
    String type = header.requireText(9, "message type").toUpperCase(Locale.ROOT);
    String event = context.getEvent();
    if (!MESSAGE_TYPE.matcher(type).matches()
        || (type.equals("ADT") && !event.matches("A\\d\\d"))) {
      throw new InvalidRecordException("MSH-9 '" + type + "' is not a message type with an event");
    }
    if (Set.of("D", "N", "T", "V").contains(header.getCode(11))) {
      throw new InvalidRecordException(
          "MSH-11 '"
              + header.getCode(11)
              + "' marks test data; only production messages (P) are loaded");
    }
    if (!isClinical && ADMINISTRATIVE_TYPES.matcher(type + "^" + event).matches()) {
      if (!hasSegment(segments, "ZWM")) {
        context.translation.addUnsupported(type + "^" + event);
        IdentitySegments.addPossiblePatients(segments, context.translation);
      }
      return;
    }
    if (segments.stream()
        .anyMatch(segment -> segment.name().equals("DSC") && !segment.getText(1).isEmpty())) {
      // The next fragment may qualify these segments, or have any other patient's.
      context.translation.markUnknownPatients();
      throw new InvalidRecordException(
          "DSC-1 says that the message continues in another one; join the fragments");
    }
    String requiredSegment = REQUIRED_SEGMENTS.get(type);
    if (requiredSegment == null) {
      throw new InvalidRecordException(
          type
              + "^"
              + event
              + " may have clinical content, but only "
              + new TreeSet<>(REQUIRED_SEGMENTS.keySet())
              + " are read");
    }
    if (STEWARD_EVENTS.matcher(event).matches()) {
      throw new InvalidRecordException(
          "ADT^" + event + " moves or deletes a patient's data and needs a steward");
    }
    for (String name : List.of("PID", requiredSegment)) {
      if (!hasSegment(segments, name)) {
        throw new InvalidRecordException("the message has no " + name + " segment");
      }
    }
    if (IdentitySegments.isIdentityEvent(event)) {
      IdentitySegments.translateEvent(segments, context);
    }
    translateSegments(type, segments, context);
    if (type.equals("ADT") && event.equals("A11")) {
      context.translation.setPartTypes(listTypes(context.getSegment("DG1")));
      context.translation.translatePart("PV1", () -> ListSegments.disputeDiagnoses(context));
    }
  }

  private static void translateSegments(
      String type, List<Hl7Segment> segments, MessageContext context) {
    var results =
        new ResultSegments(context, type.equals("ORU") || type.equals("OUL") ? "lab" : "vital");
    List<String> messageLabels = ConfidentialityFields.listSharedLabels(segments);
    List<String> patientLabels = List.of();
    for (int index = 0; index < segments.size(); index++) {
      Hl7Segment segment = segments.get(index);
      List<Hl7Segment> following = segments.subList(index + 1, segments.size());
      context.enterSegment(segment);
      if (segment.name().equals("PID") && !IdentitySegments.isIdentityEvent(context.getEvent())) {
        // Nothing may be loaded for a patient who cannot be checked.
        IdentitySegments.translatePatient(segment, context);
      }
      if (segment.name().equals("PID")) {
        patientLabels = ConfidentialityFields.listSharedLabels(following);
        results.startPatient(following);
      }
      context.setSecurityLabels(
          SecurityLabels.selectLabels(
              Streams.concat(
                  messageLabels.stream(),
                  patientLabels.stream(),
                  ConfidentialityFields.streamLabels(context.getSegment("ORC")),
                  ConfidentialityFields.streamLabels(segment))));
      context.translation.setPartTypes(
          segment.name().equals("PV1")
              ? VISIT_TYPES
              : segment.name().equals("ORC") ? MEDICATION_TYPES : listTypes(segment));
      context.translation.translatePart(
          "segment " + (index + 1),
          () -> {
            switch (segment.name()) {
              case "OBR", "OBX" -> {
                if (type.equals("ORM") && context.hasSegment("OBR")) {
                  // The request of a test, and the answers that its laboratory asks for.
                  context.translation.addUnsupported("ORM for a test");
                } else if (segment.name().equals("OBR")) {
                  results.translateOrder(segment, following);
                } else {
                  results.translateResult(segment, following);
                }
              }
              case "SPM" -> results.startSpecimen(following);
              case "RXD" -> PharmacySegments.translateDispense(segment, following, context);
              case "ORC" -> {
                if (PharmacySegments.isDrugOrder(type, following)) {
                  PharmacySegments.translateOrder(segment, following, context);
                }
              }
              case "RXO", "RXE", "RXC" -> PharmacySegments.checkPosition(segment, type, context);
              case "RXA", "RXG", "PRB" ->
                  throw new InvalidRecordException(
                      segment.name() + " has clinical content that is not read");
              case "AL1", "IAM" -> ListSegments.translateItem(segment, following, context);
              case "PV1" -> {
                if (type.equals("ADT")) {
                  VisitSegments.translateVisit(segment, context);
                }
              }
              // With an order or a result, these give its reason, which may only be suspected.
              case "DG1", "PR1" -> {
                if (type.equals("ADT")) {
                  ListSegments.translateItem(segment, following, context);
                }
              }
              default -> {}
            }
          });
    }
  }

  /** Takes the earlier reading if an MSH-7 in UTC leaves the zone of the other times open. */
  private static void translateWatermark(
      Hl7Segment segment, Hl7Segment header, Translation translation) {
    segment.requireText(1, "complete through");
    Instant time = readWatermark(segment);
    if (header.hasOffset(7) && !header.hasNonZeroOffset(7)) {
      time =
          Comparators.min(
              time,
              readWatermark(new Hl7Segment(segment.name(), segment.segment(), ZoneOffset.UTC)));
    }
    translation.addInstruction(new Instruction.Watermark(time));
  }

  private static Instant readWatermark(Hl7Segment segment) {
    return Times.toInstant(segment.findTime(1).orElseThrow(), segment.zone());
  }

  private static List<String> listTypes(Hl7Segment segment) {
    return segment.name().startsWith("RX")
        ? MEDICATION_TYPES
        : TYPES_BY_SEGMENT.getOrDefault(segment.name(), List.of());
  }

  private static boolean hasSegment(List<Hl7Segment> segments, String name) {
    return segments.stream().anyMatch(segment -> segment.name().equals(name));
  }
}
