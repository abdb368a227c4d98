package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.SourcePatient;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;

/**
 * Unlinked patients by blocking key. The index only grows, so a reader checks each patient as of
 * its own system time.
 */
public final class PatientIndex {
  private static final byte[] NO_VALUE = new byte[0];

  /** Has a row once any patient was added or linked automatically. */
  private static final byte[] USED_KEY = Keys.encode("");

  private final KeyValueReader reader;
  private volatile boolean isEmpty;

  PatientIndex(KeyValueReader reader) {
    this.reader = reader;
    isEmpty = reader.get(Table.MATCH_CANDIDATES, USED_KEY) == null;
  }

  /** Returns whether no patient was ever indexed, or linked automatically. */
  public boolean isEmpty() {
    return isEmpty;
  }

  /** Streams the patients that had {@code blockingKey} by {@code asOf}, oldest first. */
  public Stream<Identifier> streamPatients(String blockingKey, long asOf) {
    byte[] prefix = Keys.encode(blockingKey);
    // Most keys are absent, which a lookup finds out far sooner than a scan.
    if (reader.get(Table.MATCH_CANDIDATES, prefix) == null) {
      return Stream.empty();
    }
    Iterable<Row> rows =
        RowScanner.scanRows(
            reader,
            Table.MATCH_CANDIDATES,
            Keys.getSuccessor(prefix),
            Keys.append(prefix, asOf + 1),
            false);
    return Streams.stream(rows).map(row -> Messages.parse(Identifier.parser(), row.value()));
  }

  void markUsed(KeyValueWriter writer) {
    if (isEmpty) {
      isEmpty = false;
      writer.put(Table.MATCH_CANDIDATES, USED_KEY, NO_VALUE);
    }
  }

  void addPatient(
      Identifier identifier,
      SourcePatient patient,
      List<String> indexedKeys,
      long systemTime,
      KeyValueWriter writer) {
    markUsed(writer);
    for (String blockingKey : BlockingKeys.listKeys(patient)) {
      if (!indexedKeys.contains(blockingKey)) {
        writer.put(Table.MATCH_CANDIDATES, Keys.encode(blockingKey), NO_VALUE);
        writer.put(
            Table.MATCH_CANDIDATES,
            Keys.append(Keys.encode(blockingKey, systemTime), Keys.formatHolder(identifier)),
            identifier.toByteArray());
      }
    }
  }
}
