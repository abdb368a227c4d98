package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Instruction.IdentityEvent;
import com.cireda.ledger.feeds.Instruction.IdentityEvent.Kind;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Translates PID segments and the events that relate two patient ids. */
final class IdentitySegments {
  private static final Map<String, Kind> KINDS =
      Map.of(
          "A40",
          Kind.MERGE,
          "A34",
          Kind.MERGE,
          "A47",
          Kind.RENAME,
          "A24",
          Kind.LINK,
          "A37",
          Kind.UNLINK);
  private static final Map<String, String> SEXES =
      Map.of("F", "female", "M", "male", "O", "other", "A", "other");

  private IdentitySegments() {}

  static boolean isIdentityEvent(String event) {
    return KINDS.containsKey(event);
  }

  static Instruction.Patient readPatient(Hl7Segment patient, MessageContext context) {
    // The birth date is a calendar date; converting its time of day to UTC could change it.
    String birthDate =
        patient
            .findTime(7)
            .map(time ->
                Times.isPartialDate(time)
                    ? time
                    : LocalDate.parse(
                            patient.getText(7).substring(0, 8), DateTimeFormatter.BASIC_ISO_DATE)
                        .toString())
            .orElse(null);
    return new Instruction.Patient(
        patient.requireText(3, "patient identifier"),
        (patient.getText(5, 2) + " " + patient.getText(5)).strip(),
        birthDate,
        SEXES.getOrDefault(patient.getCode(8), "unknown"),
        // PID-30 may state a death without its date, which then precedes the message.
        patient
            .findTime(29)
            .orElseGet(() -> patient.getCode(30).equals("Y") ? context.getRecordedTime() : null));
  }

  /** Links pair two PID segments. Merges and changes pair each PID with the MRG that follows it. */
  static void translateEvent(List<Hl7Segment> segments, MessageContext context) {
    Kind kind = Objects.requireNonNull(KINDS.get(context.getEvent()));
    boolean pairsPatients = kind == Kind.LINK || kind == Kind.UNLINK;
    String otherName = pairsPatients ? "PID" : "MRG";
    List<Hl7Segment> pairs =
        segments.stream()
            .filter(segment -> segment.name().equals("PID") || segment.name().equals("MRG"))
            .toList();
    List<Instruction> instructions = new ArrayList<>();
    for (int index = 0; index < pairs.size(); index += 2) {
      if (index + 1 == pairs.size()
          || !pairs.get(index).name().equals("PID")
          || !pairs.get(index + 1).name().equals(otherName)) {
        throw new InvalidRecordException(
            context.getEvent() + " needs pairs of a PID and a following " + otherName + " segment");
      }
      Instruction.Patient patient = readPatient(pairs.get(index), context);
      String otherId =
          pairs.get(index + 1).requireText(pairsPatients ? 3 : 1, "patient identifier");
      if (kind == Kind.LINK) {
        instructions.add(patient);
        instructions.add(readPatient(pairs.get(index + 1), context));
      }
      instructions.add(
          new IdentityEvent(
              kind,
              patient.patientId(),
              otherId,
              patient,
              context.toSecond(context.getRecordedTime())));
    }
    instructions.forEach(context.translation::addInstruction);
  }
}
