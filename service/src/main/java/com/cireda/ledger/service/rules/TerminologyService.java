package com.cireda.ledger.service.rules;

import com.cireda.ledger.engine.catalog.CodeTables;
import com.cireda.ledger.engine.rules.InvalidBundleException;
import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.engine.terminology.Terminology;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.CodeTableSet;
import com.cireda.ledger.model.CodeTableSet.SourceTable;
import com.cireda.ledger.model.StagedRules;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.CodeReport;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads and replaces the drug table and code maps. A replacement counts as a rule activation. */
public final class TerminologyService {
  /** Of all sources' code maps together, which every node holds in about 100 MB of heap. */
  private static final int MAX_MAPPING_COUNT = 250_000;

  private static final int MAX_MAPPING_BYTES = 24 << 20;

  private final Transactions transactions;

  public TerminologyService(Transactions transactions) {
    this.transactions = transactions;
  }

  public AsOf<Terminology> getTerminology(Principal user, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginRead(user, asOf);
    return new AsOf<>(snapshot.asOf(), getVocabulary(snapshot).terminology());
  }

  /** Activates a drug table. Unless it {@code replaces} the active one, it adds to that. */
  public long importTable(Principal admin, ByteString encoded, boolean replaces) {
    // A few compressed kilobytes can decode to a table of the maximum size.
    transactions.getLocalSnapshot().cluster().reserveMemory(Terminology.MAX_TABLE_BYTES);
    Terminology imported = parseInput(() -> Terminology.decodeWithinLimits(encoded));
    var staging = new RuleStaging();
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          ByteString table = replaces ? encoded : mergeTables(imported, getBaseTable(snapshot));
          checkActiveRules(snapshot, table, imported);
          String activeDigest = RuleStaging.getTableSet(snapshot).getDrugTableDigest();
          if (activeDigest.equals(CodeTables.computeDigest(table))) {
            return new Proposal();
          }
          Proposal proposal =
              staging.stageRules(snapshot, StagedRules.newBuilder().setDrugTable(table).build());
          if (replaces && !imported.hasAllCodesOf(getVocabulary(snapshot).terminology())) {
            UnclassifiedCodeLog.markIncomplete(UnclassifiedCodeLog.ALL_SOURCES, proposal);
          }
          return proposal;
        };
    return commitChange(admin, "importTerminology", imported.getRelease(), planner);
  }

  public AsOf<CodeMap> getCodeMap(Principal user, String sourceId, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginRead(user, asOf);
    return new AsOf<>(snapshot.asOf(), findCodeMap(snapshot, sourceId));
  }

  public long putCodeMap(Principal user, String sourceId, CodeMap sentMap) {
    var _ = parseInput(() -> new LocalCodes(sentMap));
    // A planner's snapshot may precede the report that the user has read.
    Supplier<CodeReport> report =
        Suppliers.memoize(() ->
            UnclassifiedCodeLog.createReport(
                transactions.beginRead(user, OptionalLong.empty()), sourceId));
    var staging = new RuleStaging();
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          CodeMap codeMap =
              IgnoredCodes.addFactTypes(sentMap, findCodeMap(snapshot, sourceId), report);
          if (findCodeMap(snapshot, sourceId).equals(codeMap)) {
            return new Proposal();
          }
          var staged = StagedRules.newBuilder().setCodeMap(codeMap.toByteString()).build();
          String digest = CodeTables.computeDigest(staged.getCodeMap());
          checkTotalSize(snapshot, sourceId, codeMap);
          CodeTableSet tables = RuleStaging.getTableSet(snapshot);
          var codeMaps = new TreeMap<String, SourceTable>();
          tables.getCodeMapsList().forEach(table -> codeMaps.put(table.getSourceId(), table));
          codeMaps.put(
              sourceId, SourceTable.newBuilder().setSourceId(sourceId).setDigest(digest).build());
          Proposal proposal = staging.stageRules(snapshot, staged);
          if (!new LocalCodes(codeMap).mapsAllCodesOf(findCodeMap(snapshot, sourceId))) {
            UnclassifiedCodeLog.markIncomplete(sourceId, proposal);
          }
          proposal
              .editCatalog()
              .setCodeTables(tables.toBuilder().clearCodeMaps().addAllCodeMaps(codeMaps.values()));
          return proposal;
        };
    return commitChange(user, "putCodeMap", sourceId, planner);
  }

  public AsOf<CodeReport> reportUnclassified(Principal user, String sourceId, OptionalLong asOf) {
    // A code that is free text can hold patient data.
    Snapshot snapshot =
        transactions.beginAuditedRead(user, asOf, "listUnclassifiedCodes", "", sourceId);
    snapshot.getSource(sourceId);
    return new AsOf<>(snapshot.asOf(), UnclassifiedCodeLog.createReport(snapshot, sourceId));
  }

  /** Returns the active drug table, or the bundled one before the first activation. */
  static Terminology getBaseTable(Snapshot snapshot) {
    return RuleStaging.getTableSet(snapshot).getDrugTableDigest().isEmpty()
        ? Terminology.decode(Terminology.readBundledTable())
        : getVocabulary(snapshot).terminology();
  }

  private static ByteString mergeTables(Terminology imported, Terminology active) {
    ByteString merged = imported.encodeMergedWith(active);
    try {
      var _ = Terminology.decodeWithinLimits(merged);
    } catch (IllegalArgumentException e) {
      throw new LedgerException(
          Code.REQUEST_TOO_LARGE,
          "adding the table to the active one gives an "
              + e.getMessage()
              + "; replace the active table instead");
    }
    return merged;
  }

  /** A map may always shrink, because stored maps can already exceed the limits. */
  private static void checkTotalSize(Snapshot snapshot, String sourceId, CodeMap codeMap) {
    CodeMap replaced = findCodeMap(snapshot, sourceId);
    long addedCount = (long) codeMap.getMappingsCount() - replaced.getMappingsCount();
    long addedBytes = (long) codeMap.getSerializedSize() - replaced.getSerializedSize();
    long mappingCount = addedCount;
    long byteCount = addedBytes;
    for (LocalCodes codes : getVocabulary(snapshot).localCodesBySource().values()) {
      mappingCount += codes.getCodeMap().getMappingsCount();
      byteCount += codes.getCodeMap().getSerializedSize();
    }
    if ((addedCount > 0 && mappingCount > MAX_MAPPING_COUNT)
        || (addedBytes > 0 && byteCount > MAX_MAPPING_BYTES)) {
      throw new LedgerException(
          Code.REQUEST_TOO_LARGE,
          "the code maps of all sources would have %s codes in %s bytes; the limits are %s and %s"
              .formatted(mappingCount, byteCount, MAX_MAPPING_COUNT, MAX_MAPPING_BYTES));
    }
  }

  /** A rule would silently miss an ingredient's products once they resolve to another RxCUI. */
  private static void checkActiveRules(Snapshot snapshot, ByteString table, Terminology release) {
    var vocabulary = new Vocabulary(parseInput(() -> Terminology.decode(table)), Map.of());
    try {
      snapshot
          .getEnvironment()
          .rules()
          .withVocabulary(vocabulary)
          .checkIngredients(/* allowsUnknown= */ true);
      snapshot
          .getEnvironment()
          .rules()
          .checkReplacements(
              getVocabulary(snapshot).terminology().findReplacedIngredients(release));
    } catch (InvalidBundleException e) {
      throw new LedgerException(
          Code.INVALID_RULES,
          "the release does not fit the active rules: "
              + e.getMessage()
              + ". List the old and the new RxCUI under 'codes' instead, activate the rules, and import again");
    }
  }

  private long commitChange(
      Principal user, String operation, String detail, Function<Snapshot, Proposal> planner) {
    Function<Snapshot, Proposal> auditedPlanner =
        snapshot ->
            Transactions.addAudit(planner.apply(snapshot), snapshot, user, operation, "", detail);
    return transactions.commitExclusive(user, Registers.RULES, auditedPlanner).systemTime();
  }

  private static CodeMap findCodeMap(Snapshot snapshot, String sourceId) {
    snapshot.getSource(sourceId);
    LocalCodes codes = getVocabulary(snapshot).localCodesBySource().get(sourceId);
    return codes == null ? CodeMap.getDefaultInstance() : codes.getCodeMap();
  }

  private static Vocabulary getVocabulary(Snapshot snapshot) {
    return snapshot.getEnvironment().rules().getVocabulary();
  }

  private static <T> T parseInput(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new LedgerException(Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }
}
