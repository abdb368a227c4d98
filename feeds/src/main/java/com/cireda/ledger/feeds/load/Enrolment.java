package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Instruction.Patient;
import com.cireda.ledger.feeds.Translation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Creates a member for each unknown patient. It fills in missing demographics but changes none. */
final class Enrolment {
  private static final int CHUNK_SIZE = 1000;
  private static final int CACHE_SIZE_MAX = 100_000;

  /** A patient and the record that names them; {@code described} if it has their demographics. */
  private record Candidate(Patient patient, boolean described, Translation translation) {}

  private record Change(Candidate candidate, Member member, boolean created) {}

  private final SourceSession session;
  private final LoadCounts counts;

  /** Patients known to need no change, which saves a lookup per record. */
  private final Set<Patient> settled = ConcurrentHashMap.newKeySet();

  Enrolment(SourceSession session, LoadCounts counts) {
    this.session = session;
    this.counts = counts;
  }

  void enrollPatients(List<LoadItem> items) {
    if (settled.size() > CACHE_SIZE_MAX) {
      settled.clear();
    }
    Map<String, Candidate> candidates = new LinkedHashMap<>();
    for (LoadItem item : items) {
      for (Patient patient : item.listInstructions(Patient.class)) {
        candidates.merge(
            patient.patientId(),
            new Candidate(patient, true, item.translation()),
            (first, second) ->
                first.described() && second.patient().deceasedAt() == null ? first : second);
      }
      for (Observation fact : item.translation().getObservations()) {
        if (fact.status() == null) {
          candidates.computeIfAbsent(
              fact.patientId(),
              patientId -> new Candidate(createUndescribed(patientId), false, item.translation()));
        }
      }
    }
    candidates.values().stream()
        .filter(candidate -> !settled.contains(candidate.patient()))
        .gather(Gatherers.windowFixed(CHUNK_SIZE))
        .forEach(this::enrollChunk);
  }

  static Patient createUndescribed(String patientId) {
    return new Patient(patientId, "", null, "unknown", null);
  }

  static Member toMember(String memberId, Patient patient, Identifier identifier) {
    return new Member(
        memberId,
        patient.name(),
        Objects.requireNonNullElse(patient.birthDate(), ""),
        patient.sex(),
        patient.deceasedAt(),
        List.of(identifier));
  }

  private void enrollChunk(List<Candidate> chunk) {
    Tasks.sendIsolatingRefusals(
        chunk,
        candidates -> {
          Map<Identifier, String> links =
              session.admin().lookUpLinks(candidates.stream().map(this::getIdentifier).toList());
          List<Change> changes =
              Tasks.mapConcurrently(
                      candidates,
                      candidate -> planChange(candidate, links.get(getIdentifier(candidate))))
                  .stream()
                  .flatMap(Optional::stream)
                  .toList();
          if (!changes.isEmpty()) {
            session.admin().enrollMembers(changes.stream().map(Change::member).toList());
          }
          changes.forEach(change -> settled.add(change.candidate().patient()));
          counts.enrolledCount += changes.stream().filter(Change::created).count();
        },
        (candidate, refusal) ->
            candidate
                .translation()
                .addError("the patient cannot be enrolled: " + refusal.getMessage()));
  }

  private Optional<Change> planChange(Candidate candidate, @Nullable String linkedMemberId) {
    Patient patient = candidate.patient();
    if (linkedMemberId != null && !candidate.described()) {
      settled.add(patient);
      return Optional.empty();
    }
    String memberId = linkedMemberId != null ? linkedMemberId : patient.patientId();
    Member proposed = toMember(memberId, patient, getIdentifier(candidate));
    Member existing = session.findMember(memberId).orElse(null);

    if (existing == null) {
      return Optional.of(new Change(candidate, proposed, true));
    }
    // Two sources may use one id for different people; an equal id alone must never link them.
    if (linkedMemberId == null
        && (patient.birthDate() == null || !patient.birthDate().equals(existing.birthDate()))) {
      synchronized (candidate.translation()) {
        if (candidate.described()) {
          candidate
              .translation()
              .addError(
                  "member '"
                      + memberId
                      + "' exists, and its birth date does not confirm that this is the same person; link the patient with POST /v1/members");
        } else {
          candidate
              .translation()
              .addInstruction(
                  new Instruction.Warning(
                      "patients left unlinked, because their id is already a member's and nothing confirms the person"));
          settled.add(patient);
        }
      }
      return Optional.empty();
    }
    Member known =
        existing.birthDate().isEmpty() && (patient.birthDate() != null || existing.name().isEmpty())
            ? proposed
            : existing;
    var completed =
        new Member(
            memberId,
            known.name(),
            known.birthDate(),
            known.sex(),
            existing.deceasedAt() != null ? existing.deceasedAt() : patient.deceasedAt(),
            existing.identifiers());
    if (linkedMemberId != null && completed.equals(existing)) {
      settled.add(patient);
      return Optional.empty();
    }
    return Optional.of(
        new Change(
            candidate,
            new Member(
                memberId,
                completed.name(),
                completed.birthDate(),
                completed.sex(),
                completed.deceasedAt(),
                proposed.identifiers()),
            false));
  }

  private Identifier getIdentifier(Candidate candidate) {
    return session.toIdentifier(candidate.patient().patientId());
  }
}
