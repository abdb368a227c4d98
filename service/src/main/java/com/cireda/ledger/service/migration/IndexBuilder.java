package com.cireda.ledger.service.migration;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.reviews.ActionSummaries;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.IndexBuild;
import com.cireda.ledger.model.IndexBuild.Index;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.MatchProgress;
import com.cireda.ledger.model.MatchTask;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PatientGrade;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.EarlierIdentities;
import com.cireda.ledger.service.identity.UnlinkedPatients;
import com.cireda.ledger.service.ingestion.SplitEffects;
import com.cireda.ledger.service.paging.OrderedRows;
import com.cireda.ledger.service.reviews.ReviewIndexer;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Adds the rows that earlier releases stored to the indexes, in bounded entries. The catalog has
 * each build's cursor, so any node can continue it.
 */
public final class IndexBuilder {
  private static final int MAX_KEYS_PER_ENTRY = 10_000;
  private static final int MAX_PEOPLE_PER_ENTRY = 500;
  private static final int MAX_SCANNED_BYTES_PER_ENTRY = 16 << 20;

  private final Transactions transactions;

  /** The tasks that were queued up to this system time precede the next check. Zero if unset. */
  private long awaitedTaskTime;

  public IndexBuilder(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /**
   * Must return before a node serves, because no answer flags an unlinked patient that it lacks.
   */
  public void indexUnlinkedCharts() {
    while (!isComplete(Index.UNLINKED_CHARTS)) {
      commitStep(Index.UNLINKED_CHARTS);
    }
  }

  /** Commits the next entry of each incomplete list index. Until it is complete, its lists scan. */
  public void advanceListIndexes() {
    for (Index index : List.of(Index.REVIEWS, Index.AUDIT, Index.ACTIONS)) {
      if (!isComplete(index)) {
        commitStep(index);
      }
    }
  }

  /** Commits the next entry of the indexes of patient matching, and returns false once they end. */
  public boolean advanceMatchIndexes() {
    Optional<Index> next =
        Stream.of(Index.MEMBERS, Index.UNLINKED_PATIENTS)
            .filter(index -> !isComplete(index))
            .findFirst()
            .or(this::findEarlierCheck);
    if (next.isPresent()) {
      commitStep(next.get());
      awaitedTaskTime = transactions.getLocalSnapshot().asOf();
    }
    return next.isPresent();
  }

  /** The checks alternate with the matcher's tasks, whose queue may never be empty. */
  private Optional<Index> findEarlierCheck() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    if (awaitedTaskTime == 0) {
      awaitedTaskTime = snapshot.asOf();
    }
    return Stream.of(
            Index.EARLIER_MEMBERS,
            Index.EARLIER_MERGES,
            Index.EARLIER_MATCHES,
            Index.EARLIER_GRADES)
        .filter(index -> !isComplete(index))
        .findFirst()
        .filter(index ->
            snapshot
                    .getEnvironment()
                    .isEnabled(
                        index == Index.EARLIER_GRADES
                            ? EngineFeature.MATCH_POLICY_2
                            : EngineFeature.RELEASE_0_5_WRITES)
                && snapshot
                    .catalog()
                    .getMatchIndexes()
                    .getQueue()
                    .listTasks(awaitedTaskTime, 1)
                    .isEmpty());
  }

  private boolean isComplete(Index index) {
    Snapshot snapshot = transactions.getLocalSnapshot();
    return snapshot.catalog().getIndexBuilds().isComplete(index, snapshot.asOf());
  }

  /** Builders on several nodes void each other. */
  private void commitStep(Index index) {
    transactions.awaitSnapshot(
        transactions.commitPlan(Principal.ROOT, snapshot -> planStep(snapshot, index)));
  }

  private static Proposal planStep(Snapshot snapshot, Index index) {
    IndexBuild.Builder build = snapshot.catalog().getIndexBuilds().getLatest(index).toBuilder();
    String register = "indexBuild/" + index.getNumber();
    var proposal =
        new Proposal().requireUnchanged(register, snapshot.index()).markChanged(register);
    // An earlier snapshot may lack entries of the earlier release.
    if (snapshot.getEnvironment().isEnabled(EngineFeature.LIST_INDEXES)) {
      switch (index) {
        case UNLINKED_CHARTS -> addUnlinkedHolders(snapshot, build, proposal);
        case MEMBERS -> addMembers(snapshot, build, proposal);
        case UNLINKED_PATIENTS -> addUnlinkedPatients(snapshot, build, proposal);
        case EARLIER_MEMBERS -> checkEarlierMembers(snapshot, build, proposal);
        case EARLIER_MERGES -> checkEarlierChanges(snapshot, build, proposal);
        case EARLIER_MATCHES -> addEarlierMatches(snapshot, build, proposal);
        case EARLIER_GRADES -> addPossiblePatients(snapshot, build, proposal);
        case REVIEWS ->
            addKeys(snapshot, Table.REVIEWS, IndexBuilder::encodeReviewKeys, build, proposal);
        case AUDIT ->
            addKeys(snapshot, Table.AUDIT, IndexBuilder::encodeAuditKeys, build, proposal);
        case ACTIONS ->
            addKeys(snapshot, Table.EVENTS, IndexBuilder::encodeActionKeys, build, proposal);
        case UNRECOGNIZED -> throw new AssertionError();
      }
    }
    proposal.editCatalog().setIndexBuild(build);
    return proposal;
  }

  private static void addUnlinkedHolders(
      Snapshot snapshot, IndexBuild.Builder build, Proposal proposal) {
    // The cursor is the last holder, or empty.
    String[] cursor = (build.getNextKey().toStringUtf8() + '\0').split("\0", -1);
    int scannedCount = 0;
    for (String sourceId :
        new TreeSet<>(snapshot.getEnvironment().sources().keySet()).tailSet(cursor[0])) {
      for (List<String> ids =
              UnlinkedPatients.scanPatientIds(
                  snapshot, sourceId, sourceId.equals(cursor[0]) ? cursor[1] : "");
          !ids.isEmpty();
          ids = UnlinkedPatients.scanPatientIds(snapshot, sourceId, ids.getLast())) {
        ids.stream()
            .map(id -> snapshot.getHolder(sourceId, id))
            .filter(holder -> !Keys.isMember(holder))
            .forEach(holder ->
                proposal.editCatalog().addUnlinkedHolders(holder).addObservedHolders(holder));
        scannedCount += ids.size();
        if (scannedCount >= MAX_KEYS_PER_ENTRY) {
          build.setNextKey(ByteString.copyFromUtf8(Keys.formatHolder(sourceId, ids.getLast())));
          return;
        }
      }
    }
    build.setComplete(true);
  }

  private static void addMembers(Snapshot snapshot, IndexBuild.Builder build, Proposal proposal) {
    List<Member> members =
        snapshot
            .catalog()
            .getDirectory()
            .listMembers(
                "", build.getNextKey().toStringUtf8(), snapshot.asOf(), MAX_PEOPLE_PER_ENTRY);
    for (Member member : members) {
      proposal.editCatalog().getMatchProgressBuilder().addEarlierMemberIds(member.getMemberId());
      build.setNextKey(member.getMemberIdBytes());
    }
    build.setComplete(members.isEmpty());
  }

  private static void addUnlinkedPatients(
      Snapshot snapshot, IndexBuild.Builder build, Proposal proposal) {
    MatchProgress.Builder progress = proposal.editCatalog().getMatchProgressBuilder();
    visitPatients(
        snapshot,
        build,
        patient -> {
          if (snapshot
                  .catalog()
                  .getDirectory()
                  .getLinkedMemberId(patient.getIdentifier(), snapshot.asOf())
              == null) {
            progress.addEarlierPatients(patient.getIdentifier());
          }
          return progress.getEarlierPatientsCount();
        });
  }

  private static void checkEarlierMembers(
      Snapshot snapshot, IndexBuild.Builder build, Proposal proposal) {
    Snapshot before = rewindToUpgrade(snapshot);
    var identities = new EarlierIdentities(snapshot, before);
    List<Member> members =
        snapshot
            .catalog()
            .getDirectory()
            .listMembers(
                "", build.getNextKey().toStringUtf8(), before.asOf(), MAX_PEOPLE_PER_ENTRY);
    for (Member member : members) {
      identities.checkMember(member);
      // Engine version 5 indexes a member under further keys.
      proposal.editCatalog().getMatchProgressBuilder().addEarlierMemberIds(member.getMemberId());
      build.setNextKey(member.getMemberIdBytes());
    }
    identities.addChanges(SplitEffects::addItems, proposal);
    build.setComplete(members.isEmpty());
  }

  private static void checkEarlierChanges(
      Snapshot snapshot, IndexBuild.Builder build, Proposal proposal) {
    Snapshot before = rewindToUpgrade(snapshot);
    var identities = new EarlierIdentities(snapshot, before);
    List<IdentityChange> changes =
        snapshot
            .catalog()
            .getDirectory()
            .listChanges(
                "", build.getNextKey().toStringUtf8(), before.asOf(), MAX_PEOPLE_PER_ENTRY);
    for (IdentityChange change : changes) {
      identities.checkChange(change);
      build.setNextKey(change.getChangeIdBytes());
    }
    identities.addChanges(SplitEffects::addItems, proposal);
    build.setComplete(changes.isEmpty());
  }

  /** Returns the last snapshot before engine version 5. */
  private static Snapshot rewindToUpgrade(Snapshot snapshot) {
    return snapshot.rewindTo(
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_5_WRITES) - 1);
  }

  private static void addEarlierMatches(
      Snapshot snapshot, IndexBuild.Builder build, Proposal proposal) {
    MatchTask.Builder task = proposal.editCatalog().getMatchProgressBuilder().getQueuedBuilder();
    if (rewindToUpgrade(snapshot).getEnvironment().sources().isEmpty()) {
      build.setComplete(true);
      return;
    }
    visitPatients(
        snapshot,
        build,
        patient -> {
          PatientGrade grade =
              snapshot.catalog().getMatchIndexes().getGrades().findGrade(patient.getIdentifier());
          if (!patient.getMatchedMemberId().isEmpty()) {
            // A split may have left the patient with another member than the matched one.
            task.addMemberIds(
                Objects.requireNonNullElse(
                    snapshot
                        .catalog()
                        .getDirectory()
                        .getLinkedMemberId(patient.getIdentifier(), snapshot.asOf()),
                    patient.getMatchedMemberId()));
          } else if (grade != null && grade.getGrade() == MatchGrade.PROBABLE) {
            task.addPatients(patient.getIdentifier());
          }
          return task.getMemberIdsCount() + task.getPatientsCount();
        });
  }

  private static void addPossiblePatients(
      Snapshot snapshot, IndexBuild.Builder build, Proposal proposal) {
    List<Identifier> patients =
        snapshot
            .catalog()
            .getMatchIndexes()
            .getGrades()
            .listPatients(
                MatchGrade.POSSIBLE,
                "",
                Messages.parse(Identifier.parser(), build.getNextKey().toByteArray()),
                snapshot.asOf(),
                MAX_PEOPLE_PER_ENTRY + 1);
    proposal
        .editCatalog()
        .getMatchProgressBuilder()
        .getQueuedBuilder()
        .addAllPatients(Iterables.limit(patients, MAX_PEOPLE_PER_ENTRY));
    if (patients.size() > MAX_PEOPLE_PER_ENTRY) {
      build.setNextKey(patients.getLast().toByteString());
    } else {
      build.setComplete(true);
    }
  }

  /** Continues the scan of {@code build}. {@code visitor} returns how many people the entry has. */
  private static void visitPatients(
      Snapshot snapshot, IndexBuild.Builder build, ToIntFunction<SourcePatient> visitor) {
    int scannedCount = 0;
    for (Row row :
        snapshot
            .catalog()
            .getDirectory()
            .getSourcePatients()
            .scanPatients(build.getNextKey().toByteArray())) {
      if (visitor.applyAsInt(Messages.parse(SourcePatient.parser(), row.value()))
              == MAX_PEOPLE_PER_ENTRY
          || ++scannedCount == MAX_KEYS_PER_ENTRY) {
        build.setNextKey(ByteString.copyFrom(row.key()));
        return;
      }
    }
    build.setComplete(true);
  }

  private static void addKeys(
      Snapshot snapshot,
      Table table,
      Function<Row, List<byte[]>> encodeKeys,
      IndexBuild.Builder build,
      Proposal proposal) {
    int partitionCount = snapshot.catalog().getPartitionCount();
    int keyCount = 0;
    long scannedBytes = 0;
    while (build.getPartition() < partitionCount
        && keyCount < MAX_KEYS_PER_ENTRY
        && scannedBytes < MAX_SCANNED_BYTES_PER_ENTRY) {
      int partition = build.getPartition();
      List<Row> rows =
          snapshot.readRows(
              new Read.Scan(
                  partition,
                  table,
                  build.getNextKey().toByteArray(),
                  Keys.LAST,
                  ScanLimit.BATCH,
                  false));
      for (Row row : rows) {
        for (byte[] key : encodeKeys.apply(row)) {
          proposal.editSlice(partition).addListIndexKeys(ByteString.copyFrom(key));
          keyCount++;
        }
      }
      if (table == Table.REVIEWS) {
        ReviewIndexer.addIndexedOpenRows(snapshot, rows, proposal);
      }
      scannedBytes += Row.countValueBytes(rows);
      if (ScanLimit.BATCH.isReachedBy(rows)) {
        build.setNextKey(ByteString.copyFrom(Keys.getSuccessor(rows.getLast().key())));
      } else {
        build.setPartition(partition + 1).clearNextKey();
      }
    }
    build.setComplete(build.getPartition() == partitionCount);
  }

  private static List<byte[]> encodeReviewKeys(Row row) {
    return List.of(
        ListIndex.REVIEWS_BY_MEMBER.encodeKey(
            OrderedRows.decodeMemberId(row.key()), Keys.decodeNumber(row.key())));
  }

  private static List<byte[]> encodeAuditKeys(Row row) {
    return ListIndex.encodeKeys(Messages.parse(AuditRecord.parser(), row.value()));
  }

  private static List<byte[]> encodeActionKeys(Row row) {
    if (!FlatEvent.parseMessage(row.value()).hasActions()) {
      return List.of();
    }
    byte[] memberKey = Arrays.copyOf(row.key(), row.key().length - Long.BYTES);
    long time = ReviewIndex.decodeTime(row.key());
    byte[] key = ListIndex.ACTIONS_BY_MEMBER.encodeKey(Keys.decodeId(memberKey), time);
    return ActionSummaries.isSampled(memberKey, time, row.value().length)
        ? List.of(key, ListIndex.encodeSummaryRequest(memberKey))
        : List.of(key);
  }
}
