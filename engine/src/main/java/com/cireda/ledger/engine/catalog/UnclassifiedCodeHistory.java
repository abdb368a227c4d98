package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.UnclassifiedCodes;
import org.jspecify.annotations.Nullable;

/** The unclassified codes of each batch that had some. */
public final class UnclassifiedCodeHistory {
  private final KeyValueReader reader;

  UnclassifiedCodeHistory(KeyValueReader reader) {
    this.reader = reader;
  }

  /** Returns those of the source's last such batch up to {@code asOf}. */
  public @Nullable UnclassifiedCodes findLatest(String sourceId, long asOf) {
    byte[] to = Keys.encode(sourceId, asOf + 1);
    return Messages.parseFirst(
        UnclassifiedCodes.parser(),
        reader.scan(Table.UNCLASSIFIED_CODES, Keys.encode(sourceId), to, 1, true));
  }

  static void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    if (change.hasUnclassifiedCodes()) {
      var codes = change.getUnclassifiedCodes().toBuilder().setSystemTime(systemTime).build();
      writer.put(
          Table.UNCLASSIFIED_CODES,
          Keys.encode(codes.getSourceId(), systemTime),
          codes.toByteArray());
    }
  }
}
