package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.catalog.VersionedTable.Versions;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.RecentAccesses;
import com.cireda.ledger.model.SigningKeys;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The generations of tokens and signing keys. Tokens and signing keys are never logged. */
public final class Credentials {
  private static final byte[] SIGNING_KEYS_KEY = Keys.encode("signingKeys");
  private static final byte[] STORAGE_SECRET_KEY = Keys.encode("secret");
  private static final String RESTORE_ID = "restore";
  private static final byte[] RESTORE_KEY = encodeKey(Credential.Kind.RESTORE, RESTORE_ID);

  private final KeyValueReader reader;
  private final VersionedTable<Credential> credentials;
  private final HistoryCache<Credential> cache;
  private final VersionedTable<SigningKeys> signingKeys;
  private final AtomicLong changeCount = new AtomicLong();
  private final Set<String> deviceClinicianIds = ConcurrentHashMap.newKeySet();
  private volatile boolean hasScannedDevices;
  private volatile Versions<SigningKeys> signingKeyVersions;
  private volatile Versions<Credential> holdVersions;

  Credentials(KeyValueReader reader, CacheSizes cacheSizes) {
    this.reader = reader;
    credentials = VersionedTable.of(reader, Table.CREDENTIALS, Credential.parser());
    cache = new HistoryCache<>(credentials, cacheSizes.getCredentialBytes());
    signingKeys = VersionedTable.of(reader, Table.SETTINGS, SigningKeys.parser());
    signingKeyVersions = signingKeys.getVersions(SIGNING_KEYS_KEY);
    holdVersions = credentials.getVersions(RESTORE_KEY);
  }

  public @Nullable Credential get(Credential.Kind kind, String id, long asOf) {
    return cache.get(encodeKey(kind, id), asOf);
  }

  /**
   * Returns by system time the changes of credentials and signing keys after {@code systemTime}
   * that a catalog's {@code store} has.
   */
  public static SortedMap<Long, CatalogChange> readChangesAfter(
      KeyValueReader store, long systemTime) {
    var changes = new TreeMap<Long, CatalogChange>();
    var credentials = VersionedTable.of(store, Table.CREDENTIALS, Credential.parser());
    for (Row row : credentials.scanRows(Keys.FIRST, Keys.LAST)) {
      Credential previous = null;
      for (var version : credentials.decodeVersions(row.value()).versions()) {
        if (version.systemTime() > systemTime && !Objects.equals(version.value(), previous)) {
          changes.put(
              version.systemTime(),
              CatalogChange.newBuilder().setCredential(version.value()).build());
        }
        previous = version.value();
      }
    }
    for (var version :
        VersionedTable.of(store, Table.SETTINGS, SigningKeys.parser())
            .getVersions(SIGNING_KEYS_KEY)
            .versions()) {
      changes.merge(
          version.systemTime(),
          CatalogChange.newBuilder().setSigningKeys(version.value()).build(),
          (first, second) -> first.toBuilder().mergeFrom(second).build());
    }
    return changes.tailMap(systemTime, false);
  }

  /** Returns a change for each clinician whose access limit a catalog's {@code store} has. */
  public static List<CatalogChange> readAccessLimits(KeyValueReader store) {
    return store
        .scan(Table.CLINICIAN_ACCESSES, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)
        .stream()
        .map(row -> Messages.parse(RecentAccesses.parser(), row.value()))
        .filter(accesses -> accesses.getMaxCount() != 0)
        .map(accesses -> CatalogChange.newBuilder().setRecentAccesses(accesses).build())
        .toList();
  }

  /** Rises with each change that {@link #readChangesAfter} or {@link #readAccessLimits} may see. */
  public long getChangeCount() {
    return changeCount.get();
  }

  public boolean isCached(Credential.Kind kind, String id) {
    return cache.containsAll(List.of(encodeKey(kind, id)));
  }

  /** Returns whether a device was ever registered for the clinician. The first call scans all. */
  public boolean hasHadDevice(String clinicianId) {
    if (!hasScannedDevices) {
      for (Row row : credentials.scanRows(Keys.FIRST, Keys.LAST)) {
        credentials
            .decodeVersions(row.value())
            .versions()
            .forEach(version -> addClinician(Objects.requireNonNull(version.value())));
      }
      hasScannedDevices = true;
    }
    return deviceClinicianIds.contains(clinicianId);
  }

  private void addClinician(Credential credential) {
    if (credential.getKind() == Credential.Kind.DEVICE) {
      deviceClinicianIds.add(credential.getClinicianId());
    }
  }

  public List<Credential> listDevices(String prefix, String afterId, long asOf, int limit) {
    return listCredentials(
        prefix, credential -> credential.getKind() == Credential.Kind.DEVICE, afterId, asOf, limit);
  }

  /** Lists those whose id starts with {@code prefix}, in id order after {@code afterId}. */
  public List<Credential> listCredentials(
      String prefix, Predicate<Credential> filter, String afterId, long asOf, int limit) {
    // A key continues with the kind, so the scan starts at the credentials of afterId itself.
    return credentials.listByPrefix(
        prefix,
        afterId,
        asOf,
        limit,
        credential -> filter.test(credential) && !credential.getId().equals(afterId));
  }

  /** Leaves out the registrations that changed nothing. */
  public Assignments getAssignments(String deviceId, long asOf) {
    var history = new ArrayList<Assignments.Assignment>(1);
    for (var version : cache.getVersions(encodeKey(Credential.Kind.DEVICE, deviceId)).versions()) {
      Credential credential = Objects.requireNonNull(version.value());
      if (version.systemTime() <= asOf
          && (history.isEmpty() || !history.getLast().credential().equals(credential))) {
        history.add(new Assignments.Assignment(version.systemTime(), credential));
      }
    }
    return new Assignments(history);
  }

  /** Returns the latest value, which has no history; the audit trail has that. */
  public RecentAccesses getRecentAccesses(String clinicianId) {
    byte[] stored = reader.get(Table.CLINICIAN_ACCESSES, Keys.encode(clinicianId));
    return stored == null
        ? RecentAccesses.newBuilder().setClinicianId(clinicianId).build()
        : Messages.parse(RecentAccesses.parser(), stored);
  }

  /** Returns empty text until the first node has started. */
  public String getStorageSecret() {
    byte[] stored = reader.get(Table.STORAGE_SECRET, STORAGE_SECRET_KEY);
    return stored == null ? "" : new String(stored, StandardCharsets.UTF_8);
  }

  public SigningKeys getSigningKeys(long asOf) {
    SigningKeys keys = signingKeyVersions.getAsOf(asOf);
    return keys == null ? SigningKeys.getDefaultInstance() : keys;
  }

  /** Reads no store. */
  public Credential.Hold getHold(long asOf) {
    Credential restore = holdVersions.getAsOf(asOf);
    return restore == null ? Credential.Hold.NOT_HELD : restore.getHold();
  }

  public static Credential encodeHold(Credential.Hold hold) {
    return Credential.newBuilder()
        .setKind(Credential.Kind.RESTORE)
        .setId(RESTORE_ID)
        .setHold(hold)
        .build();
  }

  void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    if (change.hasRecentAccesses()) {
      RecentAccesses accesses = change.getRecentAccesses();
      if (accesses.getClinicianId().isEmpty()) {
        writer.put(
            Table.RECENT_ACCESSES, Keys.encode(accesses.getDeviceId()), accesses.toByteArray());
      } else {
        writer.put(
            Table.CLINICIAN_ACCESSES,
            Keys.encode(accesses.getClinicianId()),
            accesses.toByteArray());
      }
    }
    if (!change.getStorageSecret().isEmpty() && getStorageSecret().isEmpty()) {
      writer.put(
          Table.STORAGE_SECRET, STORAGE_SECRET_KEY, change.getStorageSecretBytes().toByteArray());
    }
    if (change.hasCredential()) {
      Credential credential = change.getCredential();
      byte[] key = encodeKey(credential.getKind(), credential.getId());
      credentials.put(writer, key, systemTime, credential.toByteString());
      addClinician(credential);
    }
    if (change.hasSigningKeys()) {
      signingKeys.put(writer, SIGNING_KEYS_KEY, systemTime, change.getSigningKeys().toByteString());
    }
  }

  void invalidateCache(CatalogChange change) {
    if (change.hasCredential()
        || change.hasSigningKeys()
        || change.getRecentAccesses().getMaxCount() != 0) {
      changeCount.incrementAndGet();
    }
    if (change.hasCredential()) {
      byte[] key = encodeKey(change.getCredential().getKind(), change.getCredential().getId());
      cache.invalidateKey(key);
      // A gateway refuses a revoked token before its body only if the credential is cached.
      var _ = cache.getVersions(key);
    }
    if (change.getCredential().getKind() == Credential.Kind.RESTORE) {
      holdVersions = credentials.getVersions(RESTORE_KEY);
    }
    if (change.hasSigningKeys()) {
      signingKeyVersions = signingKeys.getVersions(SIGNING_KEYS_KEY);
    }
  }

  private static byte[] encodeKey(Credential.Kind kind, String id) {
    return Keys.encode(id, kind.getNumber());
  }
}
