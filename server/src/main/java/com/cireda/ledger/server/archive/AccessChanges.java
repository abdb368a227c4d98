package com.cireda.ledger.server.archive;

import com.cireda.ledger.engine.catalog.Credentials;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.archive.wire.AccessChange;
import com.cireda.ledger.server.archive.wire.AccessChangeLink;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.service.access.ProviderGrants;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The changes of credentials, signing keys and access limits, which a restore must not undo. The
 * archive's segments that have one are linked to each other.
 */
final class AccessChanges {
  private AccessChanges() {}

  /** Refuses to keep the tokens of a {@code clusterSecret} that the cluster has replaced. */
  static void requireCurrentSecret(List<Long> replacedFingerprints, String clusterSecret)
      throws IOException {
    if (replacedFingerprints.contains(new ClusterSecret(clusterSecret).computeFingerprint())) {
      throw new IOException(
          "the definition's clusterSecret was replaced, and would make ended tokens valid again; use the current definition, or omit --keep-tokens");
    }
  }

  /**
   * Returns the {@code changes} that a restore applies. A new clusterSecret ends every token, but a
   * user of the identity provider gets another by signing in, and access limits need none.
   */
  static List<AccessChange> selectChanges(List<AccessChange> changes, boolean keepsTokens)
      throws IOException {
    var selected = new ArrayList<AccessChange>();
    for (AccessChange encoded : changes) {
      CatalogChange change = CatalogChange.parseFrom(encoded.getChange());
      Credential credential = change.getCredential();
      boolean limitsSignIns =
          switch (credential.getKind()) {
            case ACCOUNT, SUBJECT -> true;
            case USER -> credential.getId().startsWith(ProviderGrants.ID_PREFIX);
            case DEVICE, SOURCE, RESTORE, UNRECOGNIZED -> false;
          };
      if (keepsTokens || limitsSignIns || change.hasRecentAccesses()) {
        selected.add(encoded);
      }
    }
    return selected;
  }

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

  /**
   * Returns those after {@code systemTime} that a {@code catalog} has. Access limits have no
   * history, so all are dated to {@code catalogTime}.
   */
  static List<AccessChange> readStoredChanges(
      KeyValueReader catalog, long systemTime, long catalogTime) {
    return Stream.concat(
            encodeChanges(Credentials.readChangesAfter(catalog, systemTime)).stream(),
            Credentials.readAccessLimits(catalog).stream()
                .map(change -> encodeChange(catalogTime, change)))
        .toList();
  }

  static List<AccessChange> encodeChanges(SortedMap<Long, CatalogChange> changesByTime) {
    return changesByTime.entrySet().stream()
        .map(change -> encodeChange(change.getKey(), change.getValue()))
        .toList();
  }

  private static AccessChange encodeChange(long systemTime, CatalogChange change) {
    return AccessChange.newBuilder()
        .setSystemTime(systemTime)
        .setChange(change.toByteString())
        .build();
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
      if (change.getRecentAccesses().getMaxCount() != 0) {
        access.setRecentAccesses(change.getRecentAccesses());
      }
      if (access.hasCredential() || access.hasSigningKeys() || access.hasRecentAccesses()) {
        changesByTime.put(entry.getSystemTime(), access.build());
      }
    }
    return changesByTime;
  }
}
