package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.Translation;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.hl7.fhir.r4.model.AllergyIntolerance;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.Condition;
import org.hl7.fhir.r4.model.MedicationRequest;
import org.hl7.fhir.r4.model.MedicationStatement;
import org.hl7.fhir.r4.model.Procedure;
import org.hl7.fhir.r4.model.Reference;
import org.hl7.fhir.r4.model.Resource;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Recognizes the resources that stand for an empty list, such as "no known medications". */
final class EmptyLists {
  /**
   * The codes of the International Patient Summary and SNOMED CT. "No information" is not among
   * them, and rules read SNOMED CT's codes for "no known allergy" themselves.
   */
  private static final Pattern CODE =
      Pattern.compile(
          "no-known-(medications|problems|procedures|((medication|food|environmental)-)?allergies)|787481004|160245001|787480003");

  private static final Pattern TEXT =
      Pattern.compile(
          "(?i)NK[DF]?A|no (known|current)( active| current)? (medications?|problems?|procedures?|((drug|medication|food) )?allerg(y|ies))\\.?");

  private EmptyLists() {}

  /** If {@code resource} states an empty list, withdraws its earlier versions and returns true. */
  static boolean translateIfEmpty(Resource resource, Translation translation) {
    Reference patient =
        switch (resource) {
          case MedicationStatement statement when isNone(statement.getMedication()) ->
              statement.getSubject();
          case MedicationRequest request when isNone(request.getMedication()) ->
              request.getSubject();
          case Condition condition when isNone(condition.getCode()) -> condition.getSubject();
          case Procedure procedure when isNone(procedure.getCode()) -> procedure.getSubject();
          case AllergyIntolerance allergy
              when isNone(allergy.getCode())
                  && !allergy.hasReaction()
                  && !ResourceFacts.hasCode(allergy.getVerificationStatus(), "refuted") ->
              allergy.getPatient();
          default -> null;
        };
    if (patient != null) {
      var facts = new ResourceFacts(resource, patient, translation);
      facts.addFact(facts.startReversibleRetraction(""));
    }
    return patient != null;
  }

  private static boolean isNone(@Nullable Type value) {
    if (!(value instanceof CodeableConcept concept)) {
      return false;
    }
    List<Coding> codings =
        concept.getCoding().stream()
            .filter(coding -> coding.getCode() != null)
            .map(coding ->
                Coding.of(Objects.toString(coding.getSystem(), ""), coding.getCode(), null))
            .toList();
    Predicate<Coding> isNone = coding -> CODE.matcher(coding.code()).matches();
    return codings.isEmpty()
        ? TEXT.matcher(Objects.toString(concept.getText(), "").strip()).matches()
        : codings.stream().anyMatch(isNone)
            && codings.stream().allMatch(isNone.or(Coding::isLocal));
  }
}
