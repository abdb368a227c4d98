package com.cireda.ledger.service.matching;

import com.cireda.ledger.engine.catalog.MemberIdentity;
import com.cireda.ledger.engine.patient.matching.MatchPolicy;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.PatientReply;
import com.cireda.ledger.service.identity.IdentityPlan;
import com.cireda.ledger.service.identity.JoinCheck;
import com.cireda.ledger.service.identity.LinkPlan;
import com.cireda.ledger.service.identity.PatientService.Committed;
import com.cireda.ledger.service.identity.PreviewCheck;
import com.cireda.ledger.service.ingestion.SplitEffects;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.LinkOutcome;
import com.cireda.ledger.service.view.LinkOutcome.Status;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A steward's decisions about who is who. */
public final class MatchService {
  private static final int MAX_PADDED_LENGTH = 16;
  private static final Pattern ROUNDED_ID = Pattern.compile("[1-9]\\d{14}0+|\\d\\.\\d+E\\+\\d+");

  private static final String UNSENT_CAUSE = "the source has sent no such patient yet";

  private final Transactions transactions;

  public MatchService(Transactions transactions) {
    this.transactions = transactions;
  }

  /**
   * Makes those of {@code links} that are valid, and returns one outcome for each.
   *
   * @param confirm whether the steward vouches for patients who contradict their member, or who
   *     were stated to be other people
   */
  public Committed<List<LinkOutcome>> linkPatients(
      Principal user, List<Link> links, boolean confirm, String reason) {
    return linkPatients(user, links, confirm, reason, OptionalLong.empty());
  }

  /** With {@code previewAsOf}, refuses all links if a side of one has changed since then. */
  public Committed<List<LinkOutcome>> linkPatients(
      Principal user, List<Link> links, boolean confirm, String reason, OptionalLong previewAsOf) {
    // An outcome that changes nothing has no claim, so it needs every acknowledged write.
    var _ = transactions.beginRead(user, OptionalLong.empty());
    var plan = new LinkPlan(SplitEffects::addEnrolmentEffects);
    var outcomes = new ArrayList<LinkOutcome>();
    long systemTime =
        transactions
            .commitPlan(
                user,
                snapshot -> {
                  var accepted = new LinkedHashMap<Identifier, Link>();
                  outcomes.clear();
                  links.forEach(link -> outcomes.add(checkLink(snapshot, link, confirm, accepted)));
                  previewAsOf.ifPresent(time ->
                      accepted
                          .values()
                          .forEach(link -> PreviewCheck.requireUnchanged(snapshot, link, time)));
                  Proposal proposal = plan.createProposal(snapshot, List.copyOf(accepted.values()));
                  if (transactions.hasRequestId()) {
                    proposal.editCatalog().setPatientReply(encodeOutcomes(outcomes));
                  }
                  return Transactions.addAudit(
                      proposal,
                      snapshot,
                      user,
                      "linkPatients",
                      "",
                      describeLinks(accepted) + ": " + reason);
                })
            .systemTime();
    return new Committed<>(
        systemTime,
        transactions
            .findPatientReply()
            .map(reply -> decodeOutcomes(reply, links.size()))
            .orElse(outcomes));
  }

  /** Omits the links that were made without a warning. */
  private static PatientReply encodeOutcomes(List<LinkOutcome> outcomes) {
    var reply = PatientReply.newBuilder();
    for (int index = 0; index < outcomes.size(); index++) {
      LinkOutcome outcome = outcomes.get(index);
      if (outcome.status() != Status.LINKED || !outcome.cause().isEmpty()) {
        reply
            .addOutcomesBuilder()
            .setStatementIndex(index)
            .setStatus(outcome.status().name())
            .setCause(outcome.cause());
      }
    }
    return reply.build();
  }

  private static List<LinkOutcome> decodeOutcomes(PatientReply reply, int linkCount) {
    var outcomes =
        new ArrayList<>(Collections.nCopies(linkCount, new LinkOutcome(Status.LINKED, "")));
    for (PatientReply.Outcome outcome : reply.getOutcomesList()) {
      outcomes.set(
          outcome.getStatementIndex(),
          new LinkOutcome(Status.valueOf(outcome.getStatus()), outcome.getCause()));
    }
    return outcomes;
  }

  private static String describeLinks(Map<Identifier, Link> links) {
    return links.size() == 1
        ? IdentityPlan.describeIdentifier(links.keySet().iterator().next())
        : links.size() + " patients";
  }

  private static LinkOutcome checkLink(
      Snapshot snapshot, Link link, boolean confirm, Map<Identifier, Link> accepted) {
    Identifier identifier = link.getIdentifier();
    var directory = snapshot.catalog().getDirectory();
    if (!snapshot.getEnvironment().sources().containsKey(identifier.getSourceId())) {
      return createRefusal("source '" + identifier.getSourceId() + "' is not registered");
    }
    if (snapshot.findMember(link.getMemberId()) == null) {
      return createRefusal("member '" + link.getMemberId() + "' is not enrolled");
    }
    String memberId = directory.resolveMerges(link.getMemberId(), snapshot.asOf());
    Link earlier = accepted.get(identifier);
    String ownerId =
        earlier == null
            ? directory.getLinkedMemberId(identifier, snapshot.asOf())
            : directory.resolveMerges(earlier.getMemberId(), snapshot.asOf());
    if (ownerId != null) {
      return ownerId.equals(memberId)
          ? new LinkOutcome(Status.ALREADY_LINKED, "")
          : createRefusal("the patient belongs to member '" + ownerId + "'");
    }
    if (!confirm) {
      if (ROUNDED_ID.matcher(identifier.getPatientId()).matches()
          && !isKnown(snapshot, identifier)) {
        return createRefusal(
            "the source has no such patient; a spreadsheet may have rounded the id to 15 digits");
      }
      Optional<String> paddedId = findPaddedId(snapshot, identifier);
      if (paddedId.isPresent()) {
        return createRefusal(
            "the source has no such patient, but has '"
                + paddedId.get()
                + "'; leading zeros may be lost");
      }
      Optional<String> objection =
          new JoinCheck(snapshot)
              .findObjection(
                  identifier,
                  new CandidateFinder(snapshot).getPatient(identifier).getCurrent(),
                  snapshot.getMember(memberId));
      if (objection.isPresent()) {
        return createRefusal(objection.get());
      }
    }
    accepted.put(identifier, link);
    return new LinkOutcome(Status.LINKED, isKnown(snapshot, identifier) ? "" : UNSENT_CAUSE);
  }

  /** A spreadsheet turns 00417 into 417, which may later be another patient's id. */
  private static Optional<String> findPaddedId(Snapshot snapshot, Identifier identifier) {
    String patientId = identifier.getPatientId();

    if (!CharMatcher.inRange('0', '9').matchesAllOf(patientId) || isKnown(snapshot, identifier)) {
      return Optional.empty();
    }
    return IntStream.rangeClosed(patientId.length() + 1, MAX_PADDED_LENGTH)
        .mapToObj(length -> Strings.padStart(patientId, length, '0'))
        .filter(
            paddedId -> isKnown(snapshot, identifier.toBuilder().setPatientId(paddedId).build()))
        .findFirst();
  }

  private static boolean isKnown(Snapshot snapshot, Identifier identifier) {
    return snapshot.catalog().getDirectory().getLinkedMemberId(identifier, snapshot.asOf()) != null
        || snapshot.catalog().getMatchIndexes().getGrades().findGrade(identifier) != null;
  }

  private static LinkOutcome createRefusal(String cause) {
    return new LinkOutcome(Status.REFUSED, cause);
  }

  /** Records that an unlinked patient is not the member, and returns the system time. */
  public long distinguishPatient(
      Principal user, String memberId, Identifier identifier, String reason) {
    String detail = IdentityPlan.describeIdentifier(identifier) + ": " + reason;
    return transactions
        .commitPlan(
            user,
            snapshot -> {
              checkCandidate(snapshot, memberId, identifier);
              var proposal = new Proposal();
              proposal.claimShared(ClaimKeys.hashMember(memberId));
              // A link that rests on this patient's number claims the patient too.
              proposal.claimExclusive(ClaimKeys.hashIdentifier(identifier));
              proposal
                  .editCatalog()
                  .getDistinctPatientBuilder()
                  .setMemberId(memberId)
                  .setIdentifier(identifier);
              return Transactions.addAudit(
                  proposal, snapshot, user, "distinguishPatient", memberId, detail);
            })
        .systemTime();
  }

  /** A decision about a mistyped id would hide a later match. */
  private static void checkCandidate(Snapshot snapshot, String memberId, Identifier identifier) {
    var finder = new CandidateFinder(snapshot);
    MemberIdentity identity = finder.readIdentity(snapshot.getMember(memberId).getMemberId());
    boolean isCandidate =
        finder.isUnlinked(identifier)
            && MatchPolicy.isCandidate(
                finder.compareWithPatient(identity, finder.getPatient(identifier)).comparison());
    if (!isCandidate
        && !snapshot
            .catalog()
            .getProbableMatches()
            .isDistinct(identity, identifier, snapshot.asOf())) {
      throw new LedgerException(
          Code.NOT_FOUND,
          "%s is not an unlinked candidate of member '%s'"
              .formatted(IdentityPlan.describeIdentifier(identifier), memberId));
    }
  }

  /** Records that two members are not one person, and returns the system time. */
  public long distinguishMembers(Principal user, String memberId, String otherId, String reason) {
    if (memberId.equals(otherId)) {
      throw new LedgerException(Code.INVALID_REQUEST, "otherMemberId must name another member");
    }
    return transactions
        .commitPlan(
            user,
            snapshot -> {
              var proposal = new Proposal();
              for (String id : List.of(memberId, otherId)) {
                IdentityPlan.requireNotMerged(snapshot.getMember(id));
                proposal.claimShared(ClaimKeys.hashMember(id));
                proposal.editCatalog().addDistinctMemberIds(id);
              }
              String detail = "members '%s' and '%s': %s".formatted(memberId, otherId, reason);
              return Transactions.addAudit(
                  proposal, snapshot, user, "distinguishMembers", "", detail);
            })
        .systemTime();
  }
}
