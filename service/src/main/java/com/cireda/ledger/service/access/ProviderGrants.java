package com.cireda.ledger.service.access;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.ProviderGrant;
import com.cireda.ledger.model.RowWrite;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.RowWrites;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The refresh tokens of the devices that signed in through the identity provider. */
public final class ProviderGrants {
  /** Keeps the provider's users and devices apart from those that an administrator registers. */
  public static final String ID_PREFIX = "sso:";

  /** How long a token lasts after the provider's last acceptance, or after a restore. */
  private static final long GRACE_MICROS = TimeUnit.DAYS.toMicros(7);

  private static final long RETRY_MICROS = TimeUnit.SECONDS.toMicros(10);

  private final Transactions transactions;

  public ProviderGrants(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /** Records a sign-in. One without a refresh token keeps the token's stored one. */
  public void putGrant(ProviderGrant grant) {
    commitChange(
        grant,
        snapshot -> {
          ProviderGrant stored = readGrant(snapshot, grant.getDeviceId());
          boolean keepsToken =
              grant.getSealedRefreshToken().isEmpty()
                  && stored != null
                  && stored.getGeneration() == grant.getGeneration()
                  && stored.getAcceptedAt() >= findLastRestoreTime(snapshot);
          ProviderGrant.Builder next =
              (keepsToken ? Objects.requireNonNull(stored) : grant).toBuilder();
          Proposal proposal = planPut(snapshot, next.setAcceptedAt(snapshot.asOf()).build());
          Credential device = findDevice(snapshot, grant);
          if (device != null && !usesProvider(device)) {
            proposal.editCatalog().setCredential(device.toBuilder().setUsesProvider(true));
          }
          return proposal;
        });
  }

  /**
   * Ends the tokens whose deadlines have passed. Returns a time before which no other does. A
   * partition that cannot be read delays only its own devices.
   */
  public long endUnconfirmedGrants() {
    Snapshot latest = transactions.getLocalSnapshot();
    ListMultimap<Integer, Credential> devicesByPartition =
        Multimaps.index(
            latest
                .catalog()
                .getCredentials()
                .listCredentials(
                    "", ProviderGrants::usesProvider, "", latest.asOf(), Integer.MAX_VALUE),
            device -> latest.catalog().getPartition(device.getId()));
    long nextDeadline = latest.asOf() + GRACE_MICROS;
    for (int partition = 0; partition < latest.catalog().getPartitionCount(); partition++) {
      try {
        nextDeadline =
            Math.min(
                nextDeadline,
                latest.cluster().isHalted(partition)
                    ? latest.asOf() + RETRY_MICROS
                    : endUnconfirmedGrants(partition, devicesByPartition.get(partition)));
      } catch (LedgerException _) {
        nextDeadline = Math.min(nextDeadline, getSystemTime() + RETRY_MICROS);
      }
    }
    return nextDeadline;
  }

  /**
   * Gives a deadline to a provider's token that has no grant, because a restore lost it or release
   * 0.4.0 got no refresh token. It counts from that restore, or else from now.
   */
  private ProviderGrant addMissingGrant(Credential device) {
    Snapshot latest = transactions.getLocalSnapshot();
    ProviderGrant.Builder builder =
        ProviderGrant.newBuilder()
            .setDeviceId(device.getId())
            .setGeneration(device.getGeneration());
    boolean isRestored =
        findDevice(latest.rewindTo(findLastRestoreTime(latest)), builder.build()) != null;
    ProviderGrant grant = builder.setAcceptedAt(isRestored ? 0 : latest.asOf()).build();
    if (isGrantMissing(latest, grant)) {
      commitChange(
          grant,
          snapshot -> isGrantMissing(snapshot, grant) ? planPut(snapshot, grant) : new Proposal());
    }
    return grant;
  }

  private long endUnconfirmedGrants(int partition, List<Credential> devices) {
    long now = getSystemTime();
    long restoreTime = findLastRestoreTime();
    long nextDeadline = now + GRACE_MICROS;
    var grantsByToken = new LinkedHashMap<Principal, ProviderGrant>();
    for (ProviderGrant grant : scanGrants(partition)) {
      grantsByToken.put(getToken(grant), grant);
    }
    for (Credential device : devices) {
      if (!device.getRevoked() && !Principal.hasExpired(device, now)) {
        grantsByToken.computeIfAbsent(Principal.of(device), _ -> addMissingGrant(device));
      }
    }
    for (ProviderGrant grant : grantsByToken.values()) {
      long deadline = Math.max(grant.getAcceptedAt(), restoreTime) + GRACE_MICROS;
      // A grant that has changed meanwhile needs another scan.
      if (deadline > now || !endGrant(grant, "has for 7 days not confirmed")) {
        nextDeadline = Math.min(nextDeadline, deadline);
      }
    }
    return nextDeadline;
  }

  private static boolean usesProvider(Credential device) {
    return device.getKind() == Credential.Kind.DEVICE
        && (device.getUsesProvider()
            || (device.getId().startsWith(ID_PREFIX) && !device.getIssuedByAdmin()));
  }

  /** Whether the token of {@code grant} is valid, and no stored grant is for that token. */
  private static boolean isGrantMissing(Snapshot snapshot, ProviderGrant grant) {
    if (findDevice(snapshot, grant) == null) {
      return false;
    }
    ProviderGrant stored = readGrant(snapshot, grant.getDeviceId());
    return stored == null || stored.getGeneration() != grant.getGeneration();
  }

  private static @Nullable ProviderGrant readGrant(Snapshot snapshot, String deviceId) {
    var read =
        new Read.Get(
            snapshot.catalog().getPartition(deviceId),
            Table.PROVIDER_GRANTS,
            Keys.encode(deviceId));
    return Messages.parseFirst(ProviderGrant.parser(), snapshot.readRows(read));
  }

  /** Reads on demand, without a barrier. */
  public Iterable<ProviderGrant> scanGrants(int partition) {
    return RowScanner.parseRows(
        ProviderGrant.parser(),
        RowScanner.scanRows(
            new Read.Scan(
                partition, Table.PROVIDER_GRANTS, Keys.FIRST, Keys.LAST, ScanLimit.BATCH, false),
            read -> transactions.getLocalSnapshot().readRows(read)));
  }

  /**
   * Returns the credential of the token for which {@code grant} was stored, unless that has ended.
   */
  public @Nullable Credential findDevice(ProviderGrant grant) {
    return findDevice(transactions.getLocalSnapshot(), grant);
  }

  /** Returns false if a sign-in or another check has replaced {@code stored}. */
  public boolean replaceGrant(ProviderGrant stored, ProviderGrant next) {
    return stored.equals(next) || commitIfStored(stored, snapshot -> planPut(snapshot, next));
  }

  public long getSystemTime() {
    return transactions.getLocalSnapshot().asOf();
  }

  /** Returns zero if the cluster was not restored from a backup. */
  public long findLastRestoreTime() {
    return findLastRestoreTime(transactions.getLocalSnapshot());
  }

  private static long findLastRestoreTime(Snapshot snapshot) {
    return snapshot.catalog().getLostIntervals().findLastRestoreTime(snapshot.asOf());
  }

  public void deleteGrant(ProviderGrant grant) {
    var _ = commitIfStored(grant, snapshot -> planDeletion(snapshot, grant));
  }

  /**
   * Deletes {@code grant} and lets its device's token expire. Returns false, and does neither, if
   * the grant has been replaced.
   *
   * @param verb what the provider does to the clinician, for the audit record
   */
  @CanIgnoreReturnValue
  public boolean endGrant(ProviderGrant grant, String verb) {
    return commitIfStored(
        grant,
        snapshot -> {
          Proposal proposal = planDeletion(snapshot, grant);
          Credential device = findDevice(snapshot, grant);
          return device == null
              ? proposal
              : AccessService.planExpiry(
                  snapshot,
                  proposal,
                  Principal.of(device),
                  "the identity provider " + verb + " clinician " + device.getClinicianId());
        });
  }

  private boolean commitIfStored(ProviderGrant grant, Function<Snapshot, Proposal> planner) {
    var isStored = new AtomicBoolean();
    commitChange(
        grant,
        snapshot -> {
          isStored.set(grant.equals(readGrant(snapshot, grant.getDeviceId())));
          return isStored.get() ? planner.apply(snapshot) : new Proposal();
        });
    return isStored.get();
  }

  private void commitChange(ProviderGrant grant, Function<Snapshot, Proposal> planner) {
    var _ =
        transactions.commitExclusive(
            Principal.ROOT,
            Registers.formatCredential(Credential.Kind.DEVICE, grant.getDeviceId()),
            planner);
  }

  private static @Nullable Credential findDevice(Snapshot snapshot, ProviderGrant grant) {
    return getToken(grant).findValidCredential(snapshot);
  }

  private static Principal getToken(ProviderGrant grant) {
    return new Principal(Credential.Kind.DEVICE, grant.getDeviceId(), grant.getGeneration());
  }

  private static Proposal planPut(Snapshot snapshot, ProviderGrant grant) {
    var proposal = new Proposal();
    addWrite(proposal, snapshot, grant).setValue(grant.toByteString());
    return proposal;
  }

  private static Proposal planDeletion(Snapshot snapshot, ProviderGrant grant) {
    var proposal = new Proposal();
    var _ = addWrite(proposal, snapshot, grant);
    return proposal;
  }

  private static RowWrite.Builder addWrite(
      Proposal proposal, Snapshot snapshot, ProviderGrant grant) {
    return RowWrites.addWrite(
        proposal,
        snapshot.catalog().getPartition(grant.getDeviceId()),
        RowWrite.Target.PROVIDER_GRANTS,
        Keys.encode(grant.getDeviceId()));
  }
}
