package com.cireda.ledger.service.matching;

import com.cireda.ledger.engine.catalog.ProbableMatches;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchTask;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores with each member its probable patients, so that its evaluations draw no conclusion from
 * the absence of their facts. Thread-safe.
 */
final class ProbablePatients {
  private final Snapshot snapshot;
  private final Set<Identifier> linkedPatients;
  private final Set<String> linkedMemberIds;

  /** The same entry makes {@code links}, which queue their members again. */
  ProbablePatients(Snapshot snapshot, List<Link> links) {
    this.snapshot = snapshot;
    linkedPatients = links.stream().map(Link::getIdentifier).collect(Collectors.toSet());
    linkedMemberIds = links.stream().map(Link::getMemberId).collect(Collectors.toSet());
  }

  /**
   * Lists the members that the patients of {@code task} probably are, or were before it. A
   * patient's first fact queues a task of its own.
   */
  List<String> listAffectedMembers(Row task) {
    long queuedAt = Keys.decodeNumber(task.key());
    ProbableMatches matches = snapshot.catalog().getProbableMatches();
    List<Identifier> patients =
        Messages.parse(MatchTask.parser(), task.value()).getPatientsList().stream()
            .filter(id -> matches.hasFacts(id, queuedAt))
            .toList();
    return Stream.of(snapshot.rewindTo(queuedAt - 1), snapshot)
        .flatMap(state -> {
          var finder = new CandidateFinder(state);
          return patients.stream()
              .filter(id -> matches.hasFacts(id, state.asOf()) && finder.isUnlinked(id))
              .flatMap(id -> finder.listProbableMemberIds(finder.getPatient(id)).stream());
        })
        .toList();
  }

  /** Returns the member as it must be stored, if that differs. */
  Optional<Member> planMember(String memberId) {
    Member member =
        Objects.requireNonNull(
            snapshot.catalog().getDirectory().readMember(memberId, snapshot.asOf()));
    if (linkedMemberIds.contains(memberId) || !member.getMergedInto().isEmpty()) {
      return Optional.empty();
    }
    List<Identifier> patients =
        snapshot.catalog().getProbableMatches().listMatches(member, snapshot.asOf()).stream()
            .map(ProbableMatches.Match::identifier)
            .filter(id -> !linkedPatients.contains(id))
            .toList();
    return Set.copyOf(patients).equals(Set.copyOf(member.getProbablePatientsList()))
        ? Optional.empty()
        : Optional.of(
            member.toBuilder().clearProbablePatients().addAllProbablePatients(patients).build());
  }

  void addUpdate(Member member, Proposal proposal) {
    proposal.claimExclusive(ClaimKeys.hashMember(member.getMemberId()));
    proposal.editCatalog().addMembers(member);
    proposal
        .editSlice(snapshot.catalog().getPartition(member.getMemberId()))
        .addMemberUpdatesBuilder()
        .setMember(member);
  }
}
