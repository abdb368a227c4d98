package com.cireda.ledger.core.service.rules;

import com.cireda.ledger.core.catalog.CodeTables;
import com.cireda.ledger.core.model.CodeMap;
import com.cireda.ledger.core.model.CodeTableSet;
import com.cireda.ledger.core.model.CodeTableSet.SourceTable;
import com.cireda.ledger.core.model.StagedRules;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.terminology.LocalCodes;
import com.cireda.ledger.core.terminology.Terminology;
import com.cireda.ledger.core.terminology.Vocabulary;
import com.cireda.ledger.core.view.AsOf;
import com.cireda.ledger.core.view.CodeReport;
import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads and replaces the drug table and code maps. A replacement counts as a rule activation. */
public final class TerminologyService {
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
    Terminology imported = parseInput(() -> Terminology.decode(encoded));
    var staging = new RuleStaging();
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          ByteString table = replaces ? encoded : imported.encodeMergedWith(getBaseTable(snapshot));
          String activeDigest = RuleStaging.getTableSet(snapshot).getDrugTableDigest();
          return activeDigest.equals(CodeTables.computeDigest(table))
              ? new Proposal()
              : staging.stageRules(snapshot, StagedRules.newBuilder().setDrugTable(table).build());
        };
    return commitChange(admin, "importTerminology", imported.getRelease(), planner);
  }

  public AsOf<CodeMap> getCodeMap(Principal user, String sourceId, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginRead(user, asOf);
    return new AsOf<>(snapshot.asOf(), findCodeMap(snapshot, sourceId));
  }

  public long putCodeMap(Principal user, String sourceId, CodeMap codeMap) {
    var _ = parseInput(() -> new LocalCodes(codeMap));
    var staged = StagedRules.newBuilder().setCodeMap(codeMap.toByteString()).build();
    String digest = CodeTables.computeDigest(staged.getCodeMap());
    var staging = new RuleStaging();
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          if (findCodeMap(snapshot, sourceId).equals(codeMap)) {
            return new Proposal();
          }
          CodeTableSet tables = RuleStaging.getTableSet(snapshot);
          var codeMaps = new TreeMap<String, SourceTable>();
          tables.getCodeMapsList().forEach(table -> codeMaps.put(table.getSourceId(), table));
          codeMaps.put(
              sourceId, SourceTable.newBuilder().setSourceId(sourceId).setDigest(digest).build());
          Proposal proposal = staging.stageRules(snapshot, staged);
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
