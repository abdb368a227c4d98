package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.Link;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeSet;

/**
 * The unlinked patients that have had an observation. As of an earlier time, they are the current
 * ones and those that were linked since, so a read does not cost the patients that were linked
 * before, or that only a quarantine item names.
 */
public final class UnlinkedPatientIndex {
  private final KeyValueReader reader;
  private final Directory directory;

  /** Saves a bulk enrolment one lookup per link. Only apply uses it. */
  private boolean mayHaveEntries;

  UnlinkedPatientIndex(KeyValueReader reader, Directory directory) {
    this.reader = reader;
    this.directory = directory;
    mayHaveEntries =
        !reader.scan(Table.UNLINKED_PATIENTS, Keys.FIRST, Keys.LAST, 1, false).isEmpty();
  }

  /** Returns whether the holder of {@code group} must be reported in {@code observed_holders}. */
  public boolean needsEntry(HolderFacts group) {
    return !Keys.isMember(group.getHolder())
        && reader.get(Table.UNLINKED_PATIENTS, Keys.encode(group.getHolder())) == null
        && Messages.parse(ChartBlock.parser(), group.getBlock()).getFactsList().stream()
            .anyMatch(Timeline::isObservation);
  }

  /** Lists the source's patients as of {@code asOf}, in key order after {@code afterId}. */
  public List<String> listPatientIds(String sourceId, String afterId, long asOf, int limit) {
    byte[] from = Keys.getSuccessor(Keys.encode(sourceId, afterId));
    byte[] end = Keys.getPrefixEnd(Keys.encode(sourceId));
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    // In this order, a patient that is linked concurrently is in at least one of the two scans.
    Streams.stream(RowScanner.scanRows(reader, Table.UNLINKED_PATIENTS, from, end, false))
        .filter(row -> Keys.decodeNumber(row.value()) <= asOf)
        .limit(limit)
        .forEach(row -> keys.add(row.key()));
    int prefixLength = Keys.encode(sourceId, asOf).length;
    for (Row row :
        RowScanner.scanRows(
            reader, Table.LINKED_PATIENTS, Keys.encode(sourceId, asOf + 1), end, false)) {
      byte[] key = Arrays.copyOfRange(row.key(), prefixLength, row.key().length);
      if (Keys.decodeNumber(row.value()) <= asOf
          && Arrays.compareUnsigned(key, from) >= 0
          && keys.add(key)
          && keys.size() > limit) {
        keys.removeLast();
      }
    }
    return keys.stream().map(key -> Keys.decodeId(key).substring(sourceId.length() + 1)).toList();
  }

  /** {@code routed} are the entry's facts that the catalog routed. */
  void applyChange(
      CatalogChange change, List<HolderFacts> routed, long systemTime, KeyValueWriter writer) {
    var holders = new LinkedHashSet<>(change.getObservedHoldersList());
    routed.stream().filter(this::needsEntry).forEach(group -> holders.add(group.getHolder()));
    for (Link link : change.getLinksList()) {
      String holder = Keys.formatHolder(link.getIdentifier());
      holders.remove(holder);
      byte[] listedAt =
          mayHaveEntries ? reader.get(Table.UNLINKED_PATIENTS, Keys.encode(holder)) : null;
      if (listedAt != null) {
        byte[] logKey = Keys.encode(link.getIdentifier().getSourceId(), systemTime);
        writer.put(Table.LINKED_PATIENTS, Keys.append(logKey, holder), listedAt);
        writer.delete(Table.UNLINKED_PATIENTS, Keys.encode(holder));
      }
    }
    for (String holder : holders) {
      String[] ids = holder.split("\0", 2);
      if (reader.get(Table.UNLINKED_PATIENTS, Keys.encode(holder)) == null
          && !Keys.isMember(directory.getHolder(ids[0], ids[1], systemTime - 1))) {
        mayHaveEntries = true;
        writer.put(Table.UNLINKED_PATIENTS, Keys.encode(holder), Keys.encode(systemTime));
      }
    }
  }
}
