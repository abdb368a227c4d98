package com.cireda.ledger.service.matching;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IndexBuild;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.MatchProgress;
import com.cireda.ledger.model.MatchTask;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PatientGrade;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.AutomaticLinks;
import com.cireda.ledger.service.identity.AutomaticLinks.Decision;
import com.cireda.ledger.service.identity.DoubtedLinks;
import com.cireda.ledger.service.identity.LinkItems;
import com.cireda.ledger.service.identity.LinkPlan;
import com.cireda.ledger.service.ingestion.SplitEffects;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.transaction.WriteSummary;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Completes the catalog's match tasks: flags the links that no longer hold, links the patients that
 * the policy permits, and grades the others. Its decisions are logged, so replay repeats none.
 * Matchers on several nodes void each other.
 */
public final class Matcher {
  private static final String ACTOR = "matcher";
  private static final String REGISTER = "matchTasks";
  private static final int MAX_LINK_COUNT = 1000;

  /** A patient's link, or else its changed grade. */
  private record Outcome(@Nullable Decision decision, @Nullable PatientGrade grade) {}

  private final Transactions transactions;

  public Matcher(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /** Completes the oldest {@code taskCount} tasks, and returns false if there are none. */
  public boolean completeTasks(int taskCount) {
    return completeTasks(taskCount, Runnable::run);
  }

  /** {@code workers} runs a task on several threads, and returns when all have finished. */
  public boolean completeTasks(int taskCount, Consumer<Runnable> workers) {
    Snapshot snapshot = transactions.getLocalSnapshot();
    if (listTasks(snapshot, 1).isEmpty()
        || !snapshot
            .catalog()
            .getIndexBuilds()
            .isComplete(IndexBuild.Index.MEMBERS, snapshot.asOf())) {
      return false;
    }
    var batch = new Batch(taskCount, workers);
    while (!batch.isComplete) {
      batch.commitEntry();
    }
    return true;
  }

  private static List<Row> listTasks(Snapshot snapshot, int limit) {
    return snapshot.catalog().getMatchIndexes().getQueue().listTasks(snapshot.asOf(), limit);
  }

  /** Takes several entries if it opens items, has too many links, or one of them is refused. */
  private final class Batch {
    private final int taskCount;
    private final Consumer<Runnable> workers;
    private final Set<Identifier> refusedPatients = new HashSet<>();
    private final Set<String> checkedMemberIds = new LinkedHashSet<>();
    private int maxLinkCount = MAX_LINK_COUNT;
    private List<Link> links = List.of();
    private final Set<ByteString> checkedTaskKeys = new HashSet<>();
    private boolean isComplete;

    Batch(int taskCount, Consumer<Runnable> workers) {
      this.workers = workers;
      this.taskCount = taskCount;
    }

    void commitEntry() {
      var plan = new LinkPlan(SplitEffects::addEnrolmentEffects);
      try {
        transactions.awaitSnapshot(
            transactions.commitExclusive(
                Principal.ROOT, REGISTER, snapshot -> createProposal(snapshot, plan)));

      } catch (LedgerException e) {
        if (links.isEmpty()
            || e.getCode() == Code.UNAVAILABLE
            || e.getCode() == Code.OUTCOME_UNKNOWN) {
          throw e;
        }
        // A link past a limit must not stop the queue. It stays a candidate for a steward.
        if (links.size() == 1) {
          refusedPatients.add(links.getFirst().getIdentifier());
          maxLinkCount = MAX_LINK_COUNT;
        } else {
          maxLinkCount = links.size() / 2;
        }
        isComplete = false;
      }
    }

    private Proposal createProposal(Snapshot snapshot, LinkPlan plan) {
      List<Row> tasks = listTasks(snapshot, taskCount);
      List<Row> unchecked =
          tasks.stream()
              .filter(task -> !checkedTaskKeys.contains(ByteString.copyFrom(task.key())))
              .toList();
      var uncheckedMemberIds = new LinkedHashSet<String>();
      mapInParallel(unchecked, task -> listDependentMembers(snapshot, task))
          .forEach(uncheckedMemberIds::addAll);
      Optional<Proposal> itemChanges =
          planItemChanges(
              snapshot,
              mapInParallel(
                  List.copyOf(uncheckedMemberIds),
                  id -> new DoubtedLinks(snapshot).checkMember(id)));
      if (itemChanges.isPresent()) {
        links = List.of();
        isComplete = false;
        return itemChanges.get();
      }
      unchecked.forEach(task -> checkedTaskKeys.add(ByteString.copyFrom(task.key())));
      checkedMemberIds.addAll(uncheckedMemberIds);
      var decisions = new ArrayList<Decision>();
      var progress = MatchProgress.newBuilder();
      isComplete = true;
      for (Outcome outcome :
          FluentIterable.from(Iterables.partition(listPatients(snapshot, tasks), MAX_LINK_COUNT))
              .transformAndConcat(
                  patients -> mapInParallel(patients, id -> comparePatient(snapshot, id)))) {
        if (outcome.decision() != null && decisions.size() == maxLinkCount) {
          isComplete = false;
          break;
        }
        Optional.ofNullable(outcome.decision()).ifPresent(decisions::add);
        Optional.ofNullable(outcome.grade()).ifPresent(progress::addGrades);
      }
      links = decisions.stream().map(Decision::link).toList();
      Proposal proposal = plan.createProposal(snapshot, links);
      if (isComplete && snapshot.getEnvironment().isEnabled(EngineFeature.CHECKED_LINKS)) {
        var probable = new ProbablePatients(snapshot, links);
        var memberIds = new LinkedHashSet<>(checkedMemberIds);
        mapInParallel(tasks, probable::listAffectedMembers).forEach(memberIds::addAll);
        List<Member> changed =
            mapInParallel(List.copyOf(memberIds), probable::planMember).stream()
                .flatMap(Optional::stream)
                .toList();
        changed.stream()
            .limit(MAX_LINK_COUNT)
            .forEach(member -> probable.addUpdate(member, proposal));
        isComplete = changed.size() <= MAX_LINK_COUNT;
      }
      if (isComplete) {
        tasks.forEach(task -> progress.addTaskKeys(ByteString.copyFrom(task.key())));
      }
      decisions.forEach(decision -> decision.claimEvidence(proposal));
      proposal.editCatalog().setMatchProgress(progress);
      return links.isEmpty() ? proposal : addAudit(snapshot, proposal);
    }

    private <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> mapper) {
      var results = new AtomicReferenceArray<R>(inputs.size());
      var nextIndex = new AtomicInteger();
      workers.accept(() -> {
        for (int index; (index = nextIndex.getAndIncrement()) < inputs.size(); ) {
          results.set(index, mapper.apply(inputs.get(index)));
        }
      });
      return IntStream.range(0, inputs.size()).mapToObj(results::get).toList();
    }

    private Outcome comparePatient(Snapshot snapshot, Identifier identifier) {
      var finder = new CandidateFinder(snapshot);
      PatientGrade stored = snapshot.catalog().getMatchIndexes().getGrades().findGrade(identifier);
      if (stored == null || !finder.isUnlinked(identifier)) {
        return new Outcome(null, null);
      }
      SourcePatient patient = finder.getPatient(identifier);
      Optional<Decision> decision =
          refusedPatients.contains(identifier)
              ? Optional.empty()
              : new AutomaticLinks(snapshot).findLink(patient);
      if (decision.isPresent()) {
        return new Outcome(decision.get(), null);
      }
      MatchGrade grade = finder.gradePatient(patient);
      return new Outcome(
          null,
          grade == stored.getGrade()
              ? null
              : PatientGrade.newBuilder().setIdentifier(identifier).setGrade(grade).build());
    }
  }

  /** A member's former name and numbers may have put a link in doubt. */
  private static Set<String> listDependentMembers(Snapshot snapshot, Row row) {
    MatchTask task = Messages.parse(MatchTask.parser(), row.value());
    Snapshot before = snapshot.rewindTo(Keys.decodeNumber(row.key()) - 1);
    List<String> earlierIds =
        task.getMemberIdsList().stream()
            .filter(id -> before.catalog().getDirectory().readMember(id, before.asOf()) != null)
            .toList();
    return Sets.union(
        DoubtedLinks.listDependentMembers(
            snapshot, task.getMemberIdsList(), task.getStrongIdsList()),
        DoubtedLinks.listDependentMembers(before, earlierIds, List.of()));
  }

  /** One entry opens all items, or closes those of one source. */
  private static Optional<Proposal> planItemChanges(Snapshot snapshot, List<LinkItems> changes) {
    ListMultimap<String, QuarantineItem> opened = ArrayListMultimap.create();
    ListMultimap<String, String> closedIds = ArrayListMultimap.create();
    for (LinkItems items : changes) {
      opened.putAll(items.getOpenedBySource());
      closedIds.putAll(items.getClosedIdsBySource());
    }
    var proposal = new Proposal();
    if (!opened.isEmpty()) {
      SplitEffects.addItems(snapshot, opened, proposal);
    } else if (!closedIds.isEmpty()) {
      String sourceId = Collections.min(closedIds.keySet());
      SplitEffects.resolveItems(
          snapshot, sourceId, closedIds.get(sourceId), LinkItems.RESOLUTION, proposal);
    } else {
      return Optional.empty();
    }
    return Optional.of(proposal);
  }

  private static Set<Identifier> listPatients(Snapshot snapshot, List<Row> tasks) {
    var finder = new CandidateFinder(snapshot);
    var patients = new LinkedHashSet<Identifier>();
    for (Row row : tasks) {
      MatchTask task = Messages.parse(MatchTask.parser(), row.value());
      patients.addAll(task.getPatientsList());
      patients.addAll(finder.listUnlinkedHolders(task.getStrongIdsList()));
      Snapshot before = snapshot.rewindTo(Keys.decodeNumber(row.key()) - 1);
      var earlierFinder = new CandidateFinder(before);
      for (String memberId : task.getMemberIdsList()) {
        patients.addAll(finder.listPatients(finder.readIdentity(memberId)));
        // The change may have ended a match.
        if (before.catalog().getDirectory().readMember(memberId, before.asOf()) != null) {
          patients.addAll(earlierFinder.listPatients(earlierFinder.readIdentity(memberId)));
        }
      }
    }
    return patients;
  }

  private static Proposal addAudit(Snapshot snapshot, Proposal proposal) {
    AuditRecord record =
        new WriteSummary(snapshot, proposal)
            .completeRecord(
                AuditRecord.newBuilder().setActor(ACTOR).setOperation("linkPatients"), true);
    proposal.editSlice(snapshot.catalog().getPartition(record.getMemberId())).setAudit(record);
    return proposal;
  }
}
