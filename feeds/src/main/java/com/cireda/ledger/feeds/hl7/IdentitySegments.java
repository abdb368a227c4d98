package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.PatientStatement.PatientNumber;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Instruction.IdentityEvent;
import com.cireda.ledger.feeds.Instruction.IdentityEvent.Kind;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** The types of table 0203 that name one person, unlike an account or a policy. */
  private static final Set<String> PERSON_ID_TYPES =
      Set.of("", "MR", "MRN", "MRT", "PI", "PT", "PN", "PE", "EPI", "MPI", "RRI");

  /**
   * Numbers of a health plan, which relatives may share. They are stated without their authority,
   * so that they find a patient only together with the demographics.
   */
  private static final Set<String> MEMBER_ID_TYPES = Set.of("MB", "SN", "MA", "MC");

  private static final Pattern LATER_BIRTH_ORDER = Pattern.compile("0*[2-8]");
  private static final int OTHER_ID_COUNT_MAX = 8;

  /**
   * The types of table 0200 for an alias, a birth or maiden name, a nickname, a pseudonym, and a
   * name that is no longer used.
   */
  private static final Set<String> FURTHER_NAME_TYPES =
      Set.of("A", "B", "M", "N", "S", "BAD", "NOUSE");

  /** Compares expiration dates, of which a blank one is the latest. */
  private static final Comparator<String> LATEST_END_FIRST =
      Comparator.comparing(String::isEmpty).thenComparing(Comparator.naturalOrder()).reversed();

  private IdentitySegments() {}

  static boolean isIdentityEvent(String event) {
    return KINDS.containsKey(event);
  }

  /** Reads the first identifier of a PID or MRG segment. */
  static PatientNumber readNumber(Hl7Segment segment) {
    int field = getIdField(segment);
    return new PatientNumber(
        segment.requireText(field, "patient identifier"),
        toNullable(segment.getAuthority(field, 0)));
  }

  private static List<PatientNumber> listNumbers(Hl7Segment segment) {
    List<PatientNumber> numbers = new ArrayList<>(listOtherIds(segment));
    if (!segment.getText(getIdField(segment)).isEmpty()) {
      numbers.addFirst(readNumber(segment));
    }
    return numbers;
  }

  /** Names the patients of a message that is only archived, without a lookup that could fail it. */
  static void addPossiblePatients(List<Hl7Segment> segments, Translation translation) {
    for (Hl7Segment segment : listPatientSegments(segments)) {
      listNumbers(segment).forEach(number -> translation.addPossiblePatient(number.patientId()));
    }
  }

  /** Names the patients of a message that is not loaded, and changes none of them. */
  static void addLookups(List<Hl7Segment> segments, Translation translation) {
    for (Hl7Segment segment : listPatientSegments(segments)) {
      List<PatientNumber> numbers = listNumbers(segment);
      if (numbers.isEmpty()) {
        translation.markUnknownPatients();
        continue;
      }
      PatientNumber number = numbers.removeFirst();
      translation.addInstruction(
          new Instruction.Patient(
              segment.name().equals("MRG")
                  ? PatientStatement.of(number, "lookup")
                  : new PatientStatement(
                      number.patientId(),
                      number.authority(),
                      numbers,
                      "hint",
                      readName(segment),
                      findValidBirthDate(segment),
                      SEXES.get(segment.getCode(8)),
                      null,
                      null,
                      null,
                      Iterables.getFirst(listStrongIds(segment, "MC"), null),
                      Iterables.getFirst(listStrongIds(segment, "SS"), null),
                      null,
                      null,
                      null,
                      null,
                      null,
                      listAliases(segment))));
    }
  }

  private static @Nullable String findValidBirthDate(Hl7Segment patient) {
    try {
      return patient.findDate(7).orElse(null);
    } catch (InvalidRecordException _) {
      return null;
    }
  }

  private static @Nullable String readName(Hl7Segment patient) {
    return Iterables.getFirst(listNames(patient), null);
  }

  private static List<String> listNames(Hl7Segment patient) {
    return streamNameIndexes(patient).map(index -> formatName(patient, index)).distinct().toList();
  }

  /** Streams the repetitions of PID-5, with the current name first. */
  private static Stream<Integer> streamNameIndexes(Hl7Segment patient) {
    return IntStream.range(0, patient.countRepetitions(5))
        .boxed()
        .filter(index -> !formatName(patient, index).isEmpty())
        .sorted(
            Comparator.comparing((Integer index) ->
                    FURTHER_NAME_TYPES.contains(
                        patient.getText(5, index, 7).toUpperCase(Locale.ROOT)))
                .thenComparing(index -> patient.getText(5, index, 13), LATEST_END_FIRST));
  }

  private static String formatName(Hl7Segment patient, int index) {
    return (patient.getText(5, index, 2) + " " + patient.getText(5, index, 1)).strip();
  }

  private static @Nullable List<PatientStatement.Alias> listAliases(Hl7Segment patient) {
    var aliases =
        PatientStatement.Alias.listAll(
            listNames(patient), listStrongIds(patient, "MC"), listStrongIds(patient, "SS"));
    return aliases.isEmpty() ? null : aliases;
  }

  private static List<PatientNumber> listOtherIds(Hl7Segment patient) {
    return IntStream.range(1, patient.name().equals("PID") ? patient.countRepetitions(3) : 0)
        .filter(index ->
            !patient.getText(3, index, 1).isEmpty()
                && (PERSON_ID_TYPES.contains(getIdType(patient, index))
                    || MEMBER_ID_TYPES.contains(getIdType(patient, index))))
        .mapToObj(index ->
            new PatientNumber(
                patient.getText(3, index, 1),
                MEMBER_ID_TYPES.contains(getIdType(patient, index))
                    ? null
                    : toNullable(patient.getAuthority(3, index))))
        .limit(OTHER_ID_COUNT_MAX)
        .toList();
  }

  static void translatePatient(Hl7Segment patient, MessageContext context) {
    PatientNumber number = readNumber(patient);

    boolean updates = Set.of("A08", "A31").contains(context.getEvent());
    String deceasedAt = patient.findTime(29).orElse(null);
    String vitalStatus = null;
    if (patient.getCode(30).equals("N")) {
      // A sender that reverses a death may leave its date behind.
      vitalStatus = "alive";
      deceasedAt = null;
    } else if (deceasedAt != null || patient.getCode(30).equals("Y")) {
      vitalStatus = "deceased";
    } else if (patient.isNull(29) || patient.isNull(30)) {
      vitalStatus = "alive";
    }
    String statedAt =
        updates || vitalStatus != null ? context.findRecordedTime().orElse(null) : null;
    context.translation.addInstruction(
        new Instruction.Patient(
            new PatientStatement(
                number.patientId(),
                number.authority(),
                listOtherIds(patient),
                updates ? "update" : "reference",
                readName(patient),
                patient.findDate(7).orElse(null),
                SEXES.get(patient.getCode(8)),
                vitalStatus,
                deceasedAt,
                statedAt,
                Iterables.getFirst(listStrongIds(patient, "MC"), null),
                Iterables.getFirst(listStrongIds(patient, "SS"), null),
                statedAt != null
                    && !Times.isPartialDate(statedAt)
                    && context.createRecordedClock().isLocal(),
                null,
                toNullable(patient.getText(5, streamNameIndexes(patient).findFirst().orElse(0), 3)),
                isMultipleBirth(patient) ? true : null,
                updates && patient.isNull(19)
                    ? List.of(PatientStatement.SOCIAL_SECURITY_NUMBER)
                    : null,
                listAliases(patient))));
  }

  /** Some senders give every patient the birth order 1 in PID-25. */
  private static boolean isMultipleBirth(Hl7Segment patient) {
    return patient.getText(24).equalsIgnoreCase("Y")
        || LATER_BIRTH_ORDER.matcher(patient.getText(25)).matches();
  }

  /** Links pair two PID segments. Merges and changes pair each PID with the MRG that follows it. */
  static void translateEvent(List<Hl7Segment> segments, MessageContext context) {
    Kind kind = Objects.requireNonNull(KINDS.get(context.getEvent()));
    boolean pairsPatients = kind == Kind.LINK || kind == Kind.UNLINK;
    String otherName = pairsPatients ? "PID" : "MRG";
    List<Hl7Segment> pairs = listPatientSegments(segments);
    for (int index = 0; index < pairs.size(); index += 2) {
      if (index + 1 == pairs.size()
          || !pairs.get(index).name().equals("PID")
          || !pairs.get(index + 1).name().equals(otherName)) {
        throw new InvalidRecordException(
            context.getEvent() + " needs pairs of a PID and a following " + otherName + " segment");
      }
      translatePatient(pairs.get(index), context);
      Hl7Segment other = pairs.get(index + 1);
      if (pairsPatients) {
        translatePatient(other, context);
      } else {
        addLookups(List.of(other), context.translation);
      }
      context.translation.addInstruction(
          new IdentityEvent(
              kind,
              context.translation.resolvePatientId(readNumber(pairs.get(index))),
              context.translation.resolvePatientId(readNumber(other)),
              context.toSecond(context.getRecordedTime()),
              context.createRecordedClock().isLocal()));
    }
  }

  private static List<Hl7Segment> listPatientSegments(List<Hl7Segment> segments) {
    return segments.stream()
        .filter(segment -> segment.name().equals("PID") || segment.name().equals("MRG"))
        .toList();
  }

  private static int getIdField(Hl7Segment segment) {
    return segment.name().equals("MRG") ? 1 : 3;
  }

  private static String getIdType(Hl7Segment patient, int repetition) {
    return patient.getText(3, repetition, 5).toUpperCase(Locale.ROOT);
  }

  /** Lists the current number first. */
  private static List<String> listStrongIds(Hl7Segment patient, String type) {
    Stream<String> listed =
        IntStream.range(0, patient.countRepetitions(3))
            .boxed()
            .filter(index -> getIdType(patient, index).equals(type))
            .sorted(Comparator.comparing(index -> patient.getText(3, index, 8), LATEST_END_FIRST))
            .map(index -> patient.getText(3, index, 1));
    return Stream.concat(listed, Stream.of(type.equals("SS") ? patient.getText(19) : ""))
        .filter(number -> !number.isEmpty())
        .distinct()
        .toList();
  }

  private static @Nullable String toNullable(String text) {
    return text.isEmpty() ? null : text;
  }
}
