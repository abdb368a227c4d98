package com.cireda.ledger.cli.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.node.RatisLog;
import com.cireda.ledger.model.AbridgedEvent;
import com.cireda.ledger.model.ActionSummary;
import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.model.ArchivedMessage;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartCheckpoint;
import com.cireda.ledger.model.ChartTail;
import com.cireda.ledger.model.CodeTableSet;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.DecisionCounts;
import com.cireda.ledger.model.Dependency;
import com.cireda.ledger.model.DeviceNotices;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.History;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.IndexBuild;
import com.cireda.ledger.model.InheritedActions;
import com.cireda.ledger.model.LinkRule;
import com.cireda.ledger.model.MatchCounts;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.PatientGrade;
import com.cireda.ledger.model.PatientPair;
import com.cireda.ledger.model.PatientReply;
import com.cireda.ledger.model.ProviderGrant;
import com.cireda.ledger.model.QuarantineIds;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecentAccesses;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Refusal;
import com.cireda.ledger.model.RefusalCount;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewProgress;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.model.RowWrite;
import com.cireda.ledger.model.SigningKeys;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.SourceProgress;
import com.cireda.ledger.model.StrongIdHolders;
import com.cireda.ledger.model.Subscription;
import com.cireda.ledger.model.SummarizedTimes;
import com.cireda.ledger.model.UnclassifiedCodes;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.model.Withdrawal;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.transport.wire.EntryControl;
import com.cireda.ledger.service.records.RecordEntryCodec;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the tables, message fields, enum values and kinds of entry that a fixture lacks. */
final class FixtureCoverage {
  private static final String VOID_ENTRY = "a void entry";
  private static final String COMPRESSED_ENTRY = "a compressed entry";
  private static final String ZSTD_MAGIC_NUMBER = "\050\265\057\375";

  /**
   * These fields exist only in a request, in a reply or in memory. The log has an entry's engine
   * version in its {@link EntryControl}.
   */
  private static final Set<String> UNSTORED_FIELDS =
      Set.of(
          "cireda.Fact.group_prefix",
          "cireda.QuarantineItem.corrects",
          "cireda.RecordInstance.base_id",
          "cireda.RecordInstance.recurring",
          "cireda.Action.was_conflict",
          "cireda.Fact.code_name",
          "cireda.Delivery.row_index",
          "cireda.Filing.earlier_reading",
          "cireda.Filing.restatement_revision",
          "cireda.InheritedActions.incomplete",
          "cireda.InheritedActions.waiting_versions",
          "cireda.Severity.UNKNOWN",
          "cireda.UnknownRecords.Item.Reason.UNLINKED_PATIENT",
          "cireda.CatalogChange.engine_version");

  /** Only a member with over 1 GiB of actions has such a review. */
  private static final Set<String> OVERSIZED_NAMES =
      Set.of("cireda.ReviewItem.Cause.INCOMPLETE_SCAN");

  /**
   * A fixture's cluster is never restored, because its log must replay from the first entry. Its
   * archive is not damaged.
   */
  private static final Set<String> RESTORE_ONLY_NAMES =
      Set.of(
          "LOST_INTERVALS",
          "cireda.Action.author",
          "cireda.ArchiveProgress.damage_index",
          "cireda.ArchiveProgress.damage_time",
          "cireda.Subscription.lost_after",
          "cireda.Credential.Kind.RESTORE",
          "cireda.Credential.hold",
          "cireda.Credential.Hold.SIGN_INS",
          "cireda.Credential.Hold.TOKENS",
          "cireda.CatalogChange.restored_backup_time",
          "cireda.Verdict.Reason.CONFLICT_BEFORE_RESTORE",
          "cireda.ReviewItem.Cause.RESTORE",
          "cireda.ReviewItem.Cause.SEQUENCE_REUSE",
          "cireda.ReviewItem.Cause.UNDECRYPTABLE");

  /** Only a defect in apply stores these. */
  private static final Set<String> DEFECT_ONLY_NAMES =
      Set.of("cireda.Cause.SUSPENSION", "cireda.Verdict.Reason.MEMBER_SUSPENDED");

  /** Only earlier releases wrote these, so their fixtures cover them. */
  private static final Set<String> EARLIER_RELEASE_NAMES =
      Set.of(
          "LEGACY_CHARTS",
          "RECENT_ACCESSES",
          "cireda.RecentAccesses.device_id",
          "cireda.RecordHolders.restatement_start_stated",
          "cireda.SourcePatient.DeathStatus.REDUNDANT",
          "cireda.SourcePatient.confirmed_deceased_at",
          "cireda.SourcePatient.death_reversed_at",
          "cireda.ActionBatch.citations",
          "cireda.ActionBatch.columns",
          "cireda.MemberSync.actions",
          "cireda.MemberSync.requested_package");

  /**
   * Only a cluster that was upgraded from an earlier release stores these. Any other has a
   * MatchTask only in a row, until the matcher deletes it.
   */
  private static final Set<String> UPGRADE_ONLY_FIELDS =
      Set.of(
          "cireda.ChartIndex.streamed_legacy_bytes",
          "cireda.DeathStatements.retained",
          "cireda.Fact.former_reading",
          "cireda.MatchTask.member_ids",
          "cireda.MatchTask.patients",
          "cireda.MatchTask.strong_ids",
          "cireda.Slice.list_index_keys",
          "cireda.IndexBuild.next_key",
          "cireda.MatchProgress.earlier_member_ids",
          "cireda.MatchProgress.earlier_patients",
          "cireda.PatientPair.is_truncated");

  private final Set<String> expected = new TreeSet<>(Set.of(VOID_ENTRY, COMPRESSED_ENTRY));
  private final Set<String> found = new HashSet<>();
  private long scannedIndex;

  boolean hasFound(String name) {
    return found.contains(name);
  }

  List<String> listMissing() {
    return expected.stream()
        .filter(name -> !found.contains(name) && !UNSTORED_FIELDS.contains(name))
        .filter(name -> !RESTORE_ONLY_NAMES.contains(name) && !OVERSIZED_NAMES.contains(name))
        .filter(name -> !DEFECT_ONLY_NAMES.contains(name))
        .filter(
            name -> !EARLIER_RELEASE_NAMES.contains(name) && !UPGRADE_ONLY_FIELDS.contains(name))
        .toList();
  }

  /** Returns the highest index that a store has applied. */
  long scanStores(Path directory) throws IOException {
    long appliedIndex = 0;
    try (var engine = new StorageEngine(64 << 20, 64, () -> {}, directory.resolve("lib"))) {
      var stores = new StoreDirectory(directory, engine);
      for (int storeId = Replica.CATALOG_ID; storeId < Fixture.PARTITION_COUNT; storeId++) {
        try (Store store = stores.openStore(storeId)) {
          appliedIndex = Math.max(appliedIndex, store.getState().position().index());
          for (Table table : Table.values()) {
            expected.add(table.name());
            for (Row row : store.scan(table, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)) {
              found.add(table.name());
              parseRow(table, row).forEach(this::scanMessage);
            }
          }
        }
      }
    }
    return appliedIndex;
  }

  void scanLog(Path directory, NodeConfig node, long lastIndex) throws Exception {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(ZSTD_MAGIC_NUMBER)) {
          found.add(COMPRESSED_ENTRY);
        }
      }
    }
    var peer = node.node().toLogPeer();
    var config =
        new LogConfig(
            node.clusterId(),
            node.resolveHistoryId(),
            peer,
            List.of(peer),
            directory,
            node.tls(),
            LogState.INITIAL);
    try (ReplicatedLog log = RatisLog.open(config.withBindHost(node.bindHost()))) {
      scanLog(log, lastIndex);
    }
  }

  /** Continues after the entries that an earlier call has scanned. */
  void scanLog(ReplicatedLog log, long lastIndex) throws Exception {
    Set<Integer> partitions =
        IntStream.range(0, Fixture.PARTITION_COUNT).boxed().collect(Collectors.toSet());
    try (LogTail tail = log.openTail(scannedIndex + 1, partitions)) {
      while (scannedIndex < lastIndex) {
        for (CommittedEntry entry : tail.poll(Duration.ofSeconds(1))) {
          scanEntry(entry);
          scannedIndex = entry.index();
        }
      }
    }
  }

  private void scanEntry(CommittedEntry entry) throws IOException {
    if (!entry.admitted()) {
      found.add(VOID_ENTRY);
    }
    if (entry.broadcast() != null) {
      scanMessage(CatalogChange.parseFrom(entry.broadcast()));
    }
    if (entry.control() != null) {
      scanMessage(EntryControl.parseFrom(entry.control()));
    }
    for (var slice : entry.slices()) {
      scanMessage(Slice.parseFrom(slice.data()));
    }
  }

  private static List<Message> parseRow(Table table, Row row) {
    ByteString value = ByteString.copyFrom(row.value());
    return switch (table) {
      case LEGACY_CHARTS, CHART_SEGMENTS -> parseMessage(Chart.parser(), value);
      case CHARTS ->
          List.of(Messages.parse(Chart.parser(), value), Messages.parse(ChartTail.parser(), value));
      case QUARANTINED_FACTS -> parseMessage(Fact.parser(), value);
      case DEPENDENCIES_BY_RECORD, DEPENDENCIES_BY_TARGET ->
          parseMessage(Dependency.parser(), value);
      case ARCHIVED_MESSAGES -> parseMessage(ArchivedMessage.parser(), value);
      case CHART_FINGERPRINTS, QUARANTINED_FACT_DIGESTS, NEARLY_FULL_CHARTS, ARCHIVED_MESSAGE_IDS ->
          List.of();
      case SOURCE_PATIENTS, SOURCE_PATIENT_VERSIONS -> parseMessage(SourcePatient.parser(), value);
      case PATIENT_PAIRS -> parseHistory(PatientPair.parser(), value);
      case REFUSED_REQUESTS -> parseMessage(Refusal.parser(), value);
      case PATIENT_REPLIES -> parseMessage(PatientReply.parser(), value);
      case STRONG_IDS, SHARED_STRONG_IDS -> parseHistory(StrongIdHolders.parser(), value);
      case RECORDS -> List.of(RecordEntryCodec.decodeEntry(value.toByteArray()));
      case EVENTS -> List.of(FlatEvent.parseMessage(value.toByteArray()));
      case ABRIDGED_EVENTS -> parseMessage(AbridgedEvent.parser(), value);
      case ACTION_SUMMARIES ->
          switch (row.key()[0]) {
            case 's' -> parseMessage(ActionSummary.parser(), value);
            case 't' -> parseMessage(SummarizedTimes.parser(), value);
            default -> List.of();
          };
      case VERSIONS -> parseMessage(RecommendationVersion.parser(), value);
      case WITHDRAWALS -> parseMessage(Withdrawal.parser(), value);
      case PROFILES -> parseMessage(Member.parser(), value);
      case EVALUATIONS -> parseMessage(Evaluation.parser(), value);
      case DEVICE_SYNCS -> parseMessage(DeviceSync.parser(), value);
      case REVIEWS -> List.of(ReviewRows.parseRow(value.toByteArray()));
      case ACTION_REVIEWS, SERIES_ACTIONS -> parseMessage(ReviewItem.parser(), value);
      case REVIEW_RESOLUTIONS -> parseMessage(ReviewResolution.parser(), value);
      case UNLINKED_CHARTS,
          UNLINKED_PATIENTS,
          LINKED_PATIENTS,
          DISTINCT_PATIENTS,
          OPEN_REVIEW_ROWS,
          CLOSED_REVIEW_ROWS,
          LIST_INDEXES ->
          List.of();
      case MEMBER_INDEX, MATCH_TASKS, CORRECTION_SERIES -> List.of();
      case PATIENT_GRADES, GRADED_PATIENTS, ENDED_GRADES ->
          parseMessage(PatientGrade.parser(), value);
      case MATCH_COUNTS -> parseMessage(MatchCounts.parser(), value);
      case LINK_RULES -> parseMessage(LinkRule.parser(), value);
      case MATCH_CANDIDATES -> parseMessage(Identifier.parser(), value);
      case FEED -> parseMessage(Decision.parser(), value);
      case WORKLIST -> List.of();
      case SUBSCRIPTIONS -> parseMessage(Subscription.parser(), value);
      case PROVIDER_GRANTS -> parseMessage(ProviderGrant.parser(), value);
      case CHART_CHECKPOINTS -> parseMessage(ChartCheckpoint.parser(), value);
      case DECISION_COUNTS -> parseMessage(DecisionCounts.parser(), value);
      case EARLIER_CHARTS -> List.of();
      case REFUSAL_COUNTS -> parseMessage(RefusalCount.parser(), value);
      case INDEX_BUILDS -> parseMessage(IndexBuild.parser(), value);
      case DISPUTES -> parseMessage(QuarantineIds.parser(), value);
      case CLINICIAN_NOTICE_TIMES, READ_NOTICES, STORAGE_SECRET -> List.of();
      case NOTICES, CLINICIAN_NOTICES -> parseMessage(DeviceNotices.parser(), value);
      case REVIEW_PROGRESS -> parseMessage(ReviewProgress.parser(), value);
      case ARCHIVE_PROGRESS -> parseMessage(ArchiveProgress.parser(), value);
      case RECENT_ACCESSES, CLINICIAN_ACCESSES -> parseMessage(RecentAccesses.parser(), value);
      case AUDIT -> parseMessage(AuditRecord.parser(), value);
      case INHERITED_ACTIONS -> parseMessage(InheritedActions.parser(), value);
      case ACTION_RESOLUTIONS, LOST_INTERVALS -> List.of();
      case CODE_TABLES, MERGED_PATIENT_IDS -> List.of();
      case CODE_TABLE_SETS -> parseMessage(CodeTableSet.parser(), value);
      case UNCLASSIFIED_CODES -> parseMessage(UnclassifiedCodes.parser(), value);
      case SOURCES -> parseMessage(Source.parser(), value);
      case ROUTED_FACTS -> parseMessage(Slice.parser(), value);
      case SETTINGS -> parseHistory(SigningKeys.parser(), value);
      case MEMBERS -> parseHistory(Member.parser(), value);
      case VISITS, CLINICIAN_VISITS, MEMBER_VISITS -> parseHistory(Visit.parser(), value);
      case CREDENTIALS -> parseHistory(Credential.parser(), value);
      case IDENTITY_CHANGES -> parseHistory(IdentityChange.parser(), value);
      case QUARANTINE -> parseHistory(QuarantineItem.parser(), value);
      case LATENT_ITEMS -> parseMessage(SourceProgress.parser(), value);
      case LINKS, ARCHIVED_HISTORIES -> parseMessage(History.parser(), value);
      case APPLIED_REQUESTS, ENGINE_VERSIONS, PENDING, SOURCE_IDS, NOTICE_TIMES, RULE_BUNDLES ->
          List.of();
    };
  }

  private static List<Message> parseMessage(Parser<? extends Message> parser, ByteString value) {
    return List.of(Messages.parse(parser, value));
  }

  private static List<Message> parseHistory(Parser<? extends Message> parser, ByteString value) {
    return Messages.parse(History.parser(), value).getVersionsList().stream()
        .<Message>map(version -> Messages.parse(parser, version.getValue()))
        .toList();
  }

  private void scanMessage(Message message) {
    expectFields(message.getDescriptorForType());
    message
        .getAllFields()
        .forEach((field, value) -> {
          found.add(field.getFullName());
          for (Object element : value instanceof List<?> elements ? elements : List.of(value)) {
            if (element instanceof Message nested) {
              scanMessage(nested);
            } else if (element instanceof EnumValueDescriptor constant) {
              found.add(constant.getFullName());
            }
          }
        });
    if (message instanceof MemberEvent event) {
      ActionBatches.unpackActions("member", event).forEach(this::scanMessage);
    } else if (message instanceof HolderFacts facts) {
      scanMessage(Messages.parse(ChartBlock.parser(), facts.getBlock()));
    } else if (message instanceof RowWrite write && write.hasValue()) {
      var row = new Row(write.getKey().toByteArray(), write.getValue().toByteArray());
      parseRow(Table.valueOf(write.getTarget().name()), row).forEach(this::scanMessage);
    }
  }

  /** An enum's zero is not serialized. */
  private void expectFields(Descriptor type) {
    for (FieldDescriptor field : type.getFields()) {
      expected.add(field.getFullName());
      if (field.getType() == FieldDescriptor.Type.ENUM) {
        field.getEnumType().getValues().stream()
            .filter(constant -> constant.getNumber() != 0)
            .forEach(constant -> expected.add(constant.getFullName()));
      }
    }
  }
}
