package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourceProgress;
import java.util.List;
import java.util.TreeMap;

/** The quarantine items that open when their patient id is linked to a member. */
public final class LatentItems {
  private final KeyValueReader reader;
  private final Directory directory;

  LatentItems(KeyValueReader reader, Directory directory) {
    this.reader = reader;
    this.directory = directory;
  }

  /** Returns the items that were stored while the patient id was unlinked. */
  public List<QuarantineItem> listItems(String sourceId, String patientId) {
    byte[] stored = reader.get(Table.LATENT_ITEMS, Keys.encode(sourceId, patientId));
    return stored == null
        ? List.of()
        : Messages.parse(SourceProgress.parser(), stored).getQuarantinedList();
  }

  /** Stores the latent items of unlinked patient ids, and returns {@code progress} without them. */
  SourceProgress deferItems(SourceProgress progress, long systemTime, KeyValueWriter writer) {
    String sourceId = progress.getSourceId();
    SourceProgress.Builder remaining = progress.toBuilder().clearQuarantined();
    for (QuarantineItem item : progress.getQuarantinedList()) {
      if (item.getLatent()
          && !Keys.isMember(directory.getHolder(sourceId, item.getPatientIds(0), systemTime))) {
        writer.append(
            Table.LATENT_ITEMS,
            Keys.encode(sourceId, item.getPatientIds(0)),
            SourceProgress.newBuilder().addQuarantined(item).build().toByteArray());
      } else {
        remaining.addQuarantined(item);
      }
    }
    return remaining.build();
  }

  /** Returns, for each source, the items that {@code links} open. */
  List<SourceProgress> listOpenings(List<Link> links) {
    var openings = new TreeMap<String, SourceProgress.Builder>();
    for (Link link : links) {
      String sourceId = link.getIdentifier().getSourceId();
      for (QuarantineItem item : listItems(sourceId, link.getIdentifier().getPatientId())) {
        openings
            .computeIfAbsent(sourceId, _ -> SourceProgress.newBuilder().setSourceId(sourceId))
            .addQuarantined(item);
      }
    }
    return openings.values().stream().map(SourceProgress.Builder::build).toList();
  }
}
