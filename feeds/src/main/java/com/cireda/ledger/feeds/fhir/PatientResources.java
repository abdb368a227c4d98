package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import java.util.Objects;
import org.hl7.fhir.r4.model.BooleanType;
import org.hl7.fhir.r4.model.HumanName;
import org.hl7.fhir.r4.model.IntegerType;
import org.hl7.fhir.r4.model.Patient;
import org.jspecify.annotations.Nullable;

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
    HumanName name =
        patient.getName().stream()
            .filter(candidate -> candidate.getUse() == HumanName.NameUse.OFFICIAL)
            .findFirst()
            .orElseGet(patient::getNameFirstRep);
    String fullName =
        name.hasFamily() || name.hasGiven()
            ? (name.getGivenAsSingleString() + " " + Objects.toString(name.getFamily(), "")).strip()
            : Objects.toString(name.getText(), "");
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
                fullName,
                ResourceFacts.findTime(patient.getBirthDateElement()),
                patient.getGenderElement().getValueAsString(),
                vitalStatus,
                deceasedAt,
                ResourceFacts.findTime(patient.getMeta().getLastUpdatedElement()),
                findIdentifier(
                    patient, "MC", ".*/us-(mbi|medicare)|urn:oid:2.16.840.1.113883.4.927"),
                findIdentifier(patient, "SS", ".*/us-ssn|urn:oid:2.16.840.1.113883.4.1"),
                null,
                ResourceFacts.readCounter(patient),
                null,
                isMultipleBirth(patient) ? true : null)));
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

  private static @Nullable String findIdentifier(
      Patient patient, String type, String systemPattern) {
    return patient.getIdentifier().stream()
        .filter(id ->
            id.getValue() != null
                && (ResourceFacts.hasCode(id.getType(), type)
                    || String.valueOf(id.getSystem()).matches(systemPattern)))
        .map(id -> id.getValue())
        .findFirst()
        .orElse(null);
  }
}
