package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.engine.terminology.Terminology;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.CodeTableSet;
import com.cireda.ledger.model.StagedRules;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drug tables and code maps, stored by digest. One entry stages a table or a rule bundle, each node
 * prepares it outside apply, and a later entry activates it. Preparation only fills caches.
 */
public final class CodeTables {
  private final KeyValueReader reader;
  private final Function<String, RuleBundle> compiler;
  private final Cache<String, Terminology> terminologies =
      Caffeine.newBuilder().softValues().executor(Runnable::run).build();
  private final Cache<String, LocalCodes> localCodes =
      Caffeine.newBuilder().softValues().executor(Runnable::run).build();
  private final AtomicReference<@Nullable StagedRules> unprepared = new AtomicReference<>();

  CodeTables(KeyValueReader reader, Function<String, RuleBundle> compiler) {
    this.reader = reader;
    this.compiler = compiler;
  }

  public static String computeDigest(ByteString content) {
    return Hashing.sha256().hashBytes(content.asReadOnlyByteBuffer()).toString();
  }

  /** Returns the tables in force at {@code asOf}. */
  public CodeTableSet getTableSet(long asOf) {
    List<Row> rows = reader.scan(Table.CODE_TABLE_SETS, Keys.FIRST, Keys.encode(asOf + 1), 1, true);
    return Objects.requireNonNullElse(
        Messages.parseFirst(CodeTableSet.parser(), rows), CodeTableSet.getDefaultInstance());
  }

  /** Compiles and decodes what was staged last. For a background thread. */
  public void prepareStagedRules() {
    StagedRules staged = unprepared.get();
    if (staged == null) {
      return;
    }
    try {
      if (!staged.getRuleBundle().isEmpty()) {
        var _ = compiler.apply(staged.getRuleBundle());
      }
      if (!staged.getDrugTable().isEmpty()) {
        var _ = getTerminology(computeDigest(staged.getDrugTable()), _ -> staged.getDrugTable());
      }
      if (staged.hasCodeMap()) {
        var _ = getLocalCodes(computeDigest(staged.getCodeMap()), _ -> staged.getCodeMap());
      }
    } finally {
      unprepared.compareAndSet(staged, null);
    }
  }

  void applyStaging(StagedRules staged, KeyValueWriter writer) {
    if (!staged.getDrugTable().isEmpty()) {
      putTable(staged.getDrugTable(), writer);
    }
    if (staged.hasCodeMap()) {
      putTable(staged.getCodeMap(), writer);
    }
    unprepared.set(staged);
  }

  Vocabulary loadVocabulary(CodeTableSet tables) {
    var codesBySource = new HashMap<String, LocalCodes>();
    for (CodeTableSet.SourceTable table : tables.getCodeMapsList()) {
      codesBySource.put(table.getSourceId(), getLocalCodes(table.getDigest(), this::readTable));
    }
    String digest = tables.getDrugTableDigest();
    return new Vocabulary(
        digest.isEmpty() ? Terminology.EMPTY : getTerminology(digest, this::readTable),
        codesBySource);
  }

  private Terminology getTerminology(String digest, Function<String, ByteString> tableReader) {
    return terminologies.get(digest, tableReader.andThen(Terminology::decode));
  }

  private LocalCodes getLocalCodes(String digest, Function<String, ByteString> tableReader) {
    return localCodes.get(
        digest, tableReader.andThen(map -> new LocalCodes(Messages.parse(CodeMap.parser(), map))));
  }

  private ByteString readTable(String digest) {
    return ByteString.copyFrom(
        Objects.requireNonNull(reader.get(Table.CODE_TABLES, Keys.encode(digest))));
  }

  private static void putTable(ByteString table, KeyValueWriter writer) {
    writer.put(Table.CODE_TABLES, Keys.encode(computeDigest(table)), table.toByteArray());
  }
}
