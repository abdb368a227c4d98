package com.cireda.ledger.server.archive;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.server.archive.wire.AccessChangeLink;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The archived changes of credentials and signing keys, whose segments are linked to each other.
 */
final class AccessChanges {
  private AccessChanges() {}

  /** Reads those after {@code systemTime}. */
  static SortedMap<Long, CatalogChange> readChangesAfter(
      Archive archive, ArchiveHead head, long systemTime) throws IOException {
    var changesByTime = new TreeMap<Long, CatalogChange>();
    for (AccessChangeLink link = head.getLastAccessChange(); link.getSystemTime() > systemTime; ) {
      ArchiveSegment segment = archive.readSegment(link.getSegmentName());
      changesByTime.putAll(extractChanges(segment.getEntriesList()));
      link = segment.getPreviousAccessChange();
    }
    return changesByTime.tailMap(systemTime, false);
  }

  /** Returns those of {@code entries} by system time. */
  static SortedMap<Long, CatalogChange> extractChanges(List<ArchiveEntry> entries)
      throws IOException {
    var changesByTime = new TreeMap<Long, CatalogChange>();
    for (ArchiveEntry entry : entries) {
      CatalogChange change = CatalogChange.parseFrom(entry.getBroadcast());
      var access = CatalogChange.newBuilder();
      if (change.hasCredential()) {
        access.setCredential(change.getCredential());
      }
      if (change.hasSigningKeys()) {
        access.setSigningKeys(change.getSigningKeys());
      }
      if (access.hasCredential() || access.hasSigningKeys()) {
        changesByTime.put(entry.getSystemTime(), access.build());
      }
    }
    return changesByTime;
  }
}
