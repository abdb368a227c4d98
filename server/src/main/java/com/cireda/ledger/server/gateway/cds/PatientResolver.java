package com.cireda.ledger.server.gateway.cds;

import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.DemographicMatch.Agreement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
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
            .filter(member -> !compareWithoutName(described, member).isContradiction())
            .toList();
    if (candidates.size() == 1
        && (candidates.getFirst().equals(named)
            || compareWithoutName(described, candidates.getFirst()).isConfirmation())) {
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

  /** Whether the id names several members, and the call does not say whose ids it uses. */
  static boolean isAmbiguous(Map<String, Member> membersBySource, @Nullable String sourceId) {
    return sourceId == null && membersBySource.values().stream().distinct().count() > 1;
  }

  /**
   * Returns the members that a device may mean. For an ambiguous id, each is compared by itself and
   * must have the described birth date, so that no reply depends on the demographics of a member
   * outside the caseload.
   */
  static Map<String, Member> findDeviceCandidates(
      Map<String, Member> membersBySource, @Nullable String sourceId, Demographics described) {
    if (isAmbiguous(membersBySource, sourceId)) {
      return membersBySource.values().stream()
          .distinct()
          .filter(member ->
              member.getMergedInto().isEmpty()
                  && compareWithoutName(described, member).isConfirmation()
                  && compareNames(described, member) != Agreement.DIFFERENT)
          .collect(Collectors.toMap(Member::getMemberId, member -> member));
    }
    try {
      Member member = resolveMember(membersBySource, sourceId, described);
      return Map.of(member.getMemberId(), member);
    } catch (ProblemException _) {
      return Map.of();
    }
  }

  static Agreement compareNames(Demographics described, Member member) {
    return DemographicMatch.of(described, member.getDemographics()).name();
  }

  /** People change their names, so a name counts only to choose among several members. */
  private static DemographicMatch compareWithoutName(Demographics described, Member member) {
    return DemographicMatch.of(described.toBuilder().clearName().build(), member.getDemographics());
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
        .setName(
            String.join(
                " ",
                patient
                    .findObjects("name", MAX_ENTRY_COUNT, PatientResolver::readName)
                    .orElse(List.of())))
        .setBirthDate(patient.find("birthDate", Texts::checkLabel).orElse(""))
        .setSex(patient.find("gender", Texts::checkLabel).orElse(""))
        .build();
  }

  /** Returns a HumanName's family name, or else its text. */
  private static String readName(JsonFields name) {
    return name.ignoreUnknownFields()
        .find("family", String::strip)
        .or(() -> name.find("text", String::strip))
        .orElse("");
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
