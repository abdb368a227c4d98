package com.cireda.ledger.feeds.hl7;

import ca.uhn.hl7v2.DefaultHapiContext;
import ca.uhn.hl7v2.HL7Exception;
import ca.uhn.hl7v2.HapiContext;
import ca.uhn.hl7v2.model.GenericMessage;
import ca.uhn.hl7v2.model.GenericSegment;
import ca.uhn.hl7v2.parser.EncodingCharacters;
import ca.uhn.hl7v2.parser.GenericModelClassFactory;
import ca.uhn.hl7v2.parser.PipeParser;
import ca.uhn.hl7v2.validation.impl.ValidationContextFactory;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Translation;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Walks the segments of a message in order. HAPI parses each as a generic segment, because the
 * fields read here have kept their positions from version 2.3 to 2.8 while the grammars have not.
 */
final class MessageTranslator {
  private static final Pattern HEADER = Pattern.compile("MSH([^\\w\\s]|\\t)([^\\w\\s]{4})#?\\1");
  private static final Set<String> ADT_EVENTS =
      Set.of(
          "A01", "A02", "A03", "A04", "A05", "A06", "A07", "A08", "A11", "A13", "A24", "A28", "A31",
          "A34", "A37", "A40", "A47", "A60");

  private final PipeParser parser;
  private final ZoneId zone;

  MessageTranslator(ZoneId zone) {
    this.zone = zone;
    HapiContext context = new DefaultHapiContext(new GenericModelClassFactory());
    context.setValidationContext(ValidationContextFactory.noValidation());
    parser = context.getPipeParser();
  }

  void translateMessage(String message, Translation translation) {
    List<Hl7Segment> segments = parseSegments(message);
    var context = new MessageContext(zone, translation);
    segments.stream()
        .filter(segment -> segment.name().equals("MSH") || segment.name().equals("EVN"))
        .forEach(context::enterSegment);
    String type = segments.getFirst().requireText(9, "message type").toUpperCase(Locale.ROOT);
    String event = context.getEvent();
    if (type.equals("ADT")
        && Set.of("A18", "A30", "A36", "A39", "A43", "A44", "A45").contains(event)) {
      throw new InvalidRecordException(
          "ADT^" + event + " moves data between patients and needs a steward's merge or split");
    }
    if (!type.matches("[A-Z]\\w\\w") || (type.equals("ADT") && event.isEmpty())) {
      throw new InvalidRecordException("MSH-9 '" + type + "' is not a message type with an event");
    }
    if (!(type.equals("ORU")
        || type.equals("RDS")
        || (type.equals("ADT") && ADT_EVENTS.contains(event)))) {
      translation.addUnsupported(type + "^" + event);
      return;
    }
    requireSegment(segments, "PID");
    if (Set.of("D", "N", "T", "V").contains(context.getSegment("MSH").getCode(11))) {
      translation.addInstruction(
          new Instruction.Warning("messages whose MSH-11 marks them as training or test data"));
    }
    if (IdentitySegments.isIdentityEvent(event)) {
      IdentitySegments.translateEvent(segments, context);
      return;
    }
    if (!type.equals("ADT")) {
      requireSegment(segments, type.equals("ORU") ? "OBR" : "RXD");
    }
    var results = new ResultSegments(context, type.equals("ORU") ? "lab" : "vital");
    for (int index = 0; index < segments.size(); index++) {
      Hl7Segment segment = segments.get(index);
      List<Hl7Segment> following = segments.subList(index + 1, segments.size());
      context.enterSegment(segment);
      translation.translatePart(
          "segment " + (index + 1),
          () -> {
            switch (segment.name()) {
              case "PID" ->
                  translation.addInstruction(IdentitySegments.readPatient(segment, context));
              case "OBR" -> results.translateOrder(segment);
              case "OBX" -> results.translateResult(segment, following);
              case "RXD" -> DispenseSegments.translateDispense(segment, following, context);
              case "PV1", "AL1", "IAM", "DG1", "PR1" -> {
                if (type.equals("ADT")) {
                  AdtSegments.translateSegment(segment, context);
                }
              }
              default -> {}
            }
          });
    }
  }

  private static void requireSegment(List<Hl7Segment> segments, String name) {
    if (segments.stream().noneMatch(segment -> segment.name().equals(name))) {
      throw new InvalidRecordException("the message has no " + name + " segment");
    }
  }

  private List<Hl7Segment> parseSegments(String message) {
    Matcher header = HEADER.matcher(message);
    if (!header.lookingAt()) {
      throw new InvalidRecordException(
          "the message must start with MSH in upper case, a field separator and four encoding characters");
    }
    char separator = header.group(1).charAt(0);
    var encoding = new EncodingCharacters(separator, header.group(2));
    var parent = new GenericMessage.V251(parser.getFactory());
    parent.setParser(parser);
    List<Hl7Segment> segments = new ArrayList<>();
    // An ADD segment continues the one before it.
    for (String line : message.replace("\rADD" + separator, "").lines().toList()) {
      if (line.equals("ADD")) {
        throw new InvalidRecordException(
            "segment " + segments.size() + " continues in another message; join the fragments");
      }
      String name = line.substring(0, Math.min(3, line.length()));
      if (!name.matches("[A-Z][A-Z0-9]{2}") || (line.length() > 3 && line.charAt(3) != separator)) {
        throw new InvalidRecordException(
            "segment "
                + (segments.size() + 1)
                + " does not start with an upper-case segment name and '"
                + separator
                + "'");
      }
      var segment = new GenericSegment(parent, name);
      try {
        parser.parse(segment, line, encoding);
      } catch (HL7Exception e) {
        throw new InvalidRecordException(
            "segment " + (segments.size() + 1) + ": " + e.getMessage());
      }
      segments.add(new Hl7Segment(name, segment, zone));
    }
    return segments;
  }
}
