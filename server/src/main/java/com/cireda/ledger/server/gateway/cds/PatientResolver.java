package com.cireda.ledger.server.gateway.cds;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.patient.DemographicMatch;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.problem.Problem;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the member that a caller's patient id names, or refuses with a 412 problem. */
final class PatientResolver {
  private static final int MAX_ENTRY_COUNT = 1000;
  private static final String AMBIGUITY_DETAIL =
      "context.patientId is ambiguous; name its source with the base URL /cds/SOURCE";

  private PatientResolver() {}

  /**
   * Returns the member.
   *
   * @param membersBySource as {@code PatientService.findMembers} returns them
   * @param sourceId the source whose ids the caller uses, or null if it has not said
   * @param described the caller's demographics, which may be empty
   */
  static Member resolveMember(
      Map<String, Member> membersBySource, @Nullable String sourceId, Demographics described) {
    Member named = membersBySource.get(sourceId == null ? "" : sourceId);
    // A merged-away member has no recommendations, which must not read as "nothing to do".
    if (named != null && !named.getMergedInto().isEmpty()) {
      throw Problem.PATIENT_UNAVAILABLE.toException(
          "context.patientId was merged into another member");
    }
    List<Member> candidates =
        (sourceId == null ? membersBySource.values().stream() : Optional.ofNullable(named).stream())
            .distinct()
            .filter(member ->
                !DemographicMatch.of(described, member.getDemographics()).isContradiction())
            .toList();
    if (candidates.size() == 1
        && (candidates.getFirst().equals(named)
            || DemographicMatch.of(described, candidates.getFirst().getDemographics())
                .isConfirmation())) {
      return candidates.getFirst();
    }
    if (!candidates.isEmpty()) {
      throw Problem.PATIENT_UNAVAILABLE.toException(AMBIGUITY_DETAIL);
    }
    throw Problem.PATIENT_UNAVAILABLE.toException(
        named == null
            ? "context.patientId names no member"
            : "prefetch.patient contradicts the member that context.patientId names");
  }

  /**
   * Like {@link #resolveMember}, but if the id names several members, {@code described} must have
   * the result's whole birth date. Otherwise a device could vary it, and learn from the refusals
   * which values exclude a member outside its caseload.
   */
  static Member resolveMemberForDevice(
      Map<String, Member> membersBySource, @Nullable String sourceId, Demographics described) {
    Member member = resolveMember(membersBySource, sourceId, described);
    if (sourceId == null
        && !membersBySource.values().stream().allMatch(member::equals)
        && !DemographicMatch.of(described, member.getDemographics()).isConfirmation()) {
      throw Problem.PATIENT_UNAVAILABLE.toException(AMBIGUITY_DETAIL);
    }
    return member;
  }

  /** Refuses if a merge or split came between the look-up and the read of the recommendations. */
  static void checkSameIdentity(Member resolved, Member read) {
    if (read.getIdentityVersion() != resolved.getIdentityVersion()
        || !read.getMergedInto().isEmpty()) {
      throw Problem.PATIENT_UNAVAILABLE.toException(
          "The member of context.patientId was merged or split during the call; repeat it");
    }
  }

  /** Reads a FHIR Patient, also from a Bundle. An OperationOutcome describes nobody. */
  static Demographics readPatient(JsonFields patient) {
    String type =
        patient
            .ignoreUnknownFields()
            .find(
                "resourceType",
                text -> Texts.checkChoice(text, "Patient", "Bundle", "OperationOutcome"))
            .orElse("Patient");
    if (type.equals("Bundle")) {
      return readBundle(patient);
    }
    return Demographics.newBuilder()
        .setBirthDate(patient.find("birthDate", Texts::checkLabel).orElse(""))
        .setSex(patient.find("gender", Texts::checkLabel).orElse(""))
        .build();
  }

  private static Demographics readBundle(JsonFields bundle) {
    List<Demographics> patients =
        bundle
            .findObjects(
                "entry",
                MAX_ENTRY_COUNT,
                entry ->
                    entry
                        .ignoreUnknownFields()
                        .findObject("resource", PatientResolver::readEntryResource))
            .orElse(List.of())
            .stream()
            .flatMap(Optional::stream)
            .filter(patient -> !patient.equals(Demographics.getDefaultInstance()))
            .distinct()
            .toList();
    if (patients.size() > 1) {
      throw Problem.PATIENT_UNAVAILABLE.toException("prefetch.patient describes several patients");
    }
    return patients.isEmpty() ? Demographics.getDefaultInstance() : patients.getFirst();
  }

  /** A search may include other resources, such as the patient's organization. */
  private static Demographics readEntryResource(JsonFields resource) {
    return resource
            .ignoreUnknownFields()
            .find("resourceType", Texts::checkLabel)
            .orElse("Patient")
            .equals("Patient")
        ? readPatient(resource)
        : Demographics.getDefaultInstance();
  }
}
