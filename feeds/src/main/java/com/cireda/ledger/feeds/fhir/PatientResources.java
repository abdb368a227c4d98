package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import com.google.common.collect.Iterables;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.hl7.fhir.r4.model.BooleanType;
import org.hl7.fhir.r4.model.HumanName;
import org.hl7.fhir.r4.model.Identifier;
import org.hl7.fhir.r4.model.IntegerType;
import org.hl7.fhir.r4.model.Patient;
import org.hl7.fhir.r4.model.Period;

/** Translates demographics and the links between patients. */
final class PatientResources {
  private PatientResources() {}

  /** An integer is the patient's birth order. */
  private static boolean isMultipleBirth(Patient patient) {
    return switch (patient.getMultipleBirth()) {
      case BooleanType flag -> flag.hasValue() && flag.booleanValue();
      case IntegerType order -> order.hasValue() && order.getValue() > 0;
      case null, default -> false;
    };
  }

  static void translatePatient(Patient patient, Translation translation) {
    String patientId = ResourceFacts.getId(patient);
    List<String> names =
        patient.getName().stream()
            .sorted(
                Comparator.comparingInt(PatientResources::rankUse)
                    .thenComparing(name -> getEnd(name.getPeriod()), Comparator.reverseOrder())
                    .thenComparing(name -> name.getUse() != HumanName.NameUse.OFFICIAL))
            .map(PatientResources::formatName)
            .filter(name -> !name.isEmpty())
            .distinct()
            .toList();
    List<String> medicareNumbers =
        listNumbers(patient, "MC", ".*/us-(mbi|medicare)|urn:oid:2.16.840.1.113883.4.927");
    List<String> socialSecurityNumbers =
        listNumbers(patient, "SS", ".*/us-ssn|urn:oid:2.16.840.1.113883.4.1");
    List<PatientStatement.Alias> aliases =
        PatientStatement.Alias.listAll(names, medicareNumbers, socialSecurityNumbers);
    // A Patient without version metadata may be an excerpt that only accompanies a result.
    boolean isWholeVersion =
        (patient.getMeta().hasLastUpdated() || patient.getMeta().hasVersionId())
            && patient.getMeta().getTag().stream()
                .noneMatch(tag -> "SUBSETTED".equals(tag.getCode()));
    String deceasedAt = ResourceFacts.findTime(patient.getDeceased());
    // A resource is a whole version, so one without a death withdraws an earlier version's.
    String vitalStatus = deceasedAt == null ? "unknown" : "deceased";
    if (patient.hasDeceasedBooleanType() && patient.getDeceasedBooleanType().hasValue()) {
      vitalStatus = patient.getDeceasedBooleanType().booleanValue() ? "deceased" : "alive";
    }
    translation.addInstruction(
        new Instruction.Patient(
            new PatientStatement(
                patientId,
                null,
                null,
                "update",
                Iterables.getFirst(names, ""),
                ResourceFacts.findTime(patient.getBirthDateElement()),
                patient.getGenderElement().getValueAsString(),
                vitalStatus,
                deceasedAt,
                ResourceFacts.findTime(patient.getMeta().getLastUpdatedElement()),
                Iterables.getFirst(medicareNumbers, null),
                Iterables.getFirst(socialSecurityNumbers, null),
                null,
                ResourceFacts.readCounter(patient),
                null,
                isMultipleBirth(patient) ? true : null,
                isWholeVersion
                    ? List.of(
                        PatientStatement.MEDICARE_NUMBER, PatientStatement.SOCIAL_SECURITY_NUMBER)
                    : null,
                aliases.isEmpty() ? null : aliases)));
    for (Patient.PatientLinkComponent link : patient.getLink()) {
      boolean survives = link.getType() == Patient.LinkType.REPLACES;
      if (survives || link.getType() == Patient.LinkType.REPLACEDBY) {
        String otherId = ResourceFacts.getPatientId(link.getOther());
        translation.addInstruction(
            new Instruction.IdentityEvent(
                Instruction.IdentityEvent.Kind.MERGE,
                survives ? patientId : otherId,
                survives ? otherId : patientId,
                0,
                false));
      }
    }
  }

  private static int rankUse(HumanName name) {
    return switch (name.getUse()) {
      case OLD, MAIDEN -> 2;
      case NICKNAME, ANONYMOUS, TEMP -> 1;
      case null, default -> 0;
    };
  }

  private static String formatName(HumanName name) {
    return name.hasFamily() || name.hasGiven()
        ? (name.getGivenAsSingleString() + " " + Objects.toString(name.getFamily(), "")).strip()
        : Objects.toString(name.getText(), "");
  }

  /** A period without an end is the latest. */
  private static Instant getEnd(Period period) {
    return period.getEnd() == null ? Instant.MAX : period.getEnd().toInstant();
  }

  /** Lists the current number first. */
  private static List<String> listNumbers(Patient patient, String type, String systemPattern) {
    return patient.getIdentifier().stream()
        .filter(id ->
            id.getValue() != null
                && (ResourceFacts.hasCode(id.getType(), type)
                    || String.valueOf(id.getSystem()).matches(systemPattern)))
        .sorted(
            Comparator.comparing((Identifier id) -> id.getUse() == Identifier.IdentifierUse.OLD)
                .thenComparing(id -> getEnd(id.getPeriod()), Comparator.reverseOrder()))
        .map(Identifier::getValue)
        .distinct()
        .toList();
  }
}
