package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.UnlinkedPatient;
import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PatientPair;
import com.cireda.ledger.model.PatientReply;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.StrongIdHolders;
import com.cireda.ledger.service.identity.IdentityEvents.Step;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A source's statements about its own patients, and the patients that need a steward. */
public final class PatientService {
  /**
   * What a request may do beyond checking and correcting.
   *
   * @param enroll whether to create a member for each unlinked patient
   * @param confirm whether a steward vouches for statements that contradict the member
   */
  public record Options(boolean enroll, boolean confirm) {}

  /** The result of a write. */
  public record Committed<T>(long systemTime, T value) {}

  /**
   * Members whose patients have the same identifier of {@code type}.
   *
   * @param omittedCount the further patients with it, whose members may be missing
   */
  public record Duplicates(String type, List<Member> members, int omittedCount) {}

  /** A source's deletion of a record, which it stated at {@code occurredAt}. */
  public record Deletion(String recordId, long revision, long occurredAt) {}

  /** From this many numbers on, a round trip to the log costs less than the matcher's links. */
  private static final int MIN_BARRIER_STATEMENT_COUNT = 20;

  private final Transactions transactions;
  private final RevisionTimes revisionTimes;
  private final BiConsumer<IdentityPlan, Proposal> splitEffects;
  private final DoubtedLinks.ItemEffects itemEffects;

  /** Finds when a revision of a record was first saved. */
  public interface RevisionTimes {
    OptionalLong findSystemTime(Snapshot snapshot, RecordKey record, long revision);
  }

  public PatientService(
      Transactions transactions,
      RevisionTimes revisionTimes,
      BiConsumer<IdentityPlan, Proposal> splitEffects,
      DoubtedLinks.ItemEffects itemEffects) {
    this.itemEffects = itemEffects;
    this.splitEffects = splitEffects;
    this.revisionTimes = revisionTimes;
    this.transactions = transactions;
  }

  /** Returns one outcome per statement. */
  public Committed<List<PatientOutcome>> registerPatients(
      Principal principal, String sourceId, List<PatientStatement> statements, Options options) {
    boolean isSnapshotCurrent =
        statements.stream().filter(statement -> !statement.strongIds().isEmpty()).count()
            >= MIN_BARRIER_STATEMENT_COUNT;
    if (isSnapshotCurrent) {
      var _ = transactions.beginRead(principal, OptionalLong.empty());
    }
    var outcomes = new ArrayList<PatientOutcome>();
    var enrolments = new EnrolmentPlan(/* isStewardEdit= */ false);
    Position position =
        transactions.commitPlan(
            principal,
            snapshot -> {
              var plan = new PatientPlan(snapshot, sourceId, options);
              outcomes.clear();
              statements.forEach(statement -> outcomes.add(plan.addStatement(statement)));
              Set<String> linkedIds = plan.getInlineLinks().linkMatchingPatients(isSnapshotCurrent);
              outcomes.replaceAll(outcome ->
                  outcome.status() == PatientOutcome.Status.UNLINKED
                          && linkedIds.contains(outcome.patientId())
                      ? new PatientOutcome(outcome.patientId(), PatientOutcome.Status.LINKED, "")
                      : outcome);
              Proposal proposal = plan.createProposal(enrolments);
              ListMultimap<String, QuarantineItem> items =
                  plan.getDoubtedLinks().checkProposal(proposal).getItemsBySource();
              items.putAll(plan.getDeathDisputes());
              items.putAll(enrolments.getDeathDisputes());
              itemEffects.addItems(snapshot, items, proposal);
              if (transactions.hasRequestId()) {
                proposal
                    .editCatalog()
                    .setPatientReply(PatientReplies.encodeOutcomes(statements, outcomes));
              }
              return options.confirm()
                  ? Transactions.addAudit(
                      proposal,
                      snapshot,
                      principal,
                      "confirmPatients",
                      "",
                      sourceId + ": " + outcomes.stream().map(PatientOutcome::patientId).toList())
                  : proposal;
            });
    return new Committed<>(
        position.systemTime(),
        transactions
            .findPatientReply()
            .map(reply -> PatientReplies.decodeOutcomes(statements, reply))
            .orElse(outcomes));
  }

  /** Returns whether the ledger changed. An event that first enrols a patient takes two entries. */
  public Committed<Boolean> applyEvent(
      Principal principal, String sourceId, IdentityEvent event, boolean enroll) {
    var step = new AtomicReference<Step>();
    var enrolments = new EnrolmentPlan(/* isStewardEdit= */ false);
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          var events = new IdentityEvents(snapshot, sourceId);
          boolean mayEnroll =
              snapshot.getSource(sourceId).getMayEnroll()
                  || principal.kind() != Credential.Kind.SOURCE;
          Step next = events.planStep(event, enroll, mayEnroll);
          step.set(next);
          Proposal proposal =
              switch (next) {
                case Step.None(PatientPair pair) -> addPair(snapshot, pair, new Proposal());
                case Step.Enrol(List<Member> members) ->
                    enrolments
                        .createProposal(snapshot, MemberPatch.ofMembers(members))
                        .markPreliminary();
                case Step.Change(IdentityChange change, PatientPair pair) -> {
                  Proposal changing =
                      IdentityPlan.of(
                              snapshot,
                              change.toBuilder().setUserId(principal.formatActor()).build())
                          .createProposal(splitEffects);
                  changing.editCatalog().getPatientReplyBuilder().setChanged(true);
                  yield addPair(snapshot, pair, changing);
                }
              };
          for (String patientId : List.of(event.patientId(), event.otherPatientId())) {
            proposal.claimShared(ClaimKeys.hashIdentifier(events.toIdentifier(patientId)));
            proposal.claimShared(ClaimKeys.hashMember(snapshot.getHolder(sourceId, patientId)));
          }
          return proposal;
        };
    Position position = transactions.commitPlan(principal, planner);
    while (step.get() instanceof Step.Enrol && transactions.findPatientReply().isEmpty()) {
      try {
        transactions.awaitSnapshot(position);
        position = transactions.commitPlan(principal, planner);
      } catch (LedgerException e) {
        // Any other code says that nothing was applied. A resend continues from here.
        throw new LedgerException(
            Code.OUTCOME_UNKNOWN, "the patients were enrolled, but not yet merged");
      }
    }
    return new Committed<>(
        position.systemTime(),
        transactions
            .findPatientReply()
            .map(PatientReply::getChanged)
            .orElse(step.get() instanceof Step.Change));
  }

  private static Proposal addPair(Snapshot snapshot, PatientPair pair, Proposal proposal) {
    if (!pair.equals(
        snapshot.catalog().getDirectory().getPatientPair(pair.getPairId(), snapshot.asOf()))) {
      proposal.editCatalog().setPatientPair(pair);
    }
    proposal.claimExclusive(ClaimKeys.hashChange(pair.getPairId()));
    return proposal;
  }

  /**
   * With a {@code deletion}, counts only the merges that precede it, both at the source and in the
   * ledger. So a repeated deletion gets its first answer.
   */
  public AsOf<List<String>> listMergedIds(
      Principal principal, String sourceId, String patientId, @Nullable Deletion deletion) {
    Snapshot snapshot =
        transactions.beginPatientRead(principal, "readMergedIds", sourceId, patientId);
    long savedAt = snapshot.asOf();
    long eventSecond = Long.MAX_VALUE;
    if (deletion != null) {
      savedAt =
          revisionTimes
              .findSystemTime(
                  snapshot,
                  new RecordKey(sourceId, patientId, deletion.recordId()),
                  deletion.revision())
              .orElse(savedAt);
      eventSecond = TimeUnit.MICROSECONDS.toSeconds(deletion.occurredAt());
    }
    return new AsOf<>(
        snapshot.asOf(),
        new IdentityEvents(snapshot.rewindTo(savedAt), sourceId)
            .listMergedIds(patientId, eventSecond));
  }

  public Page<UnlinkedPatient> listUnlinkedPatients(
      Principal principal, String sourceId, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(principal, page.asOf(), "listUnlinkedPatients", "", sourceId);
    snapshot.getSource(sourceId);
    return UnlinkedPatients.readPage(snapshot, sourceId, page);
  }

  /** Lists the members that share a strong identifier, and so may be one person. */
  public Page<Duplicates> listDuplicates(Principal user, PageRequest page) {
    Snapshot snapshot = transactions.beginAuditedRead(user, page.asOf(), "listDuplicates", "", "");
    List<StrongIdHolders> shared =
        snapshot
            .catalog()
            .getDirectory()
            .getStrongIds()
            .listShared(
                page.cursor(),
                snapshot.asOf(),
                page.limit(),
                holders ->
                    !BlockingKeys.isNamesakeKey(holders.getStrongId())
                        && listMembers(snapshot, holders).size() > 1);
    transactions.auditMembers(
        user,
        "listDuplicates",
        shared.stream()
            .flatMap(holders -> listMembers(snapshot, holders).stream())
            .map(Member::getMemberId));
    return new Page<>(
        snapshot.asOf(),
        shared.stream()
            .map(holders ->
                new Duplicates(
                    PatientStatement.getStrongIdType(holders.getStrongId()),
                    listMembers(snapshot, holders),
                    holders.getOmittedCount()))
            .toList(),
        Page.ofIds(snapshot.asOf(), shared, page.limit(), StrongIdHolders::getStrongId)
            .nextCursor());
  }

  /**
   * Returns the member that has {@code patientId} in each source, and under the empty key the one
   * with that member id.
   */
  public SortedMap<String, Member> findMembers(Principal principal, String patientId) {
    Snapshot snapshot = transactions.beginRead(principal, OptionalLong.empty());
    var members = new TreeMap<String, Member>();
    for (String sourceId : snapshot.getEnvironment().sources().keySet()) {
      String holder = snapshot.getHolder(sourceId, patientId);
      if (Keys.isMember(holder)) {
        members.put(sourceId, snapshot.getMember(holder));
      }
    }
    Member member = snapshot.findMember(patientId);
    if (member != null) {
      members.put("", member);
    }
    transactions.auditMembers(
        principal, "resolvePatient", members.values().stream().map(Member::getMemberId));
    return members;
  }

  private static List<Member> listMembers(Snapshot snapshot, StrongIdHolders holders) {
    return snapshot.catalog().getDirectory().listMemberIds(holders, snapshot.asOf()).stream()
        .map(snapshot::getMember)
        .filter(member -> !member.getRemovedStrongIdsList().contains(holders.getStrongId()))
        .toList();
  }
}
