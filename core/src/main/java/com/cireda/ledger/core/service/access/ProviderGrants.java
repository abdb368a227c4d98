package com.cireda.ledger.core.service.access;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.model.ProviderGrant;
import com.cireda.ledger.core.model.RowWrite;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.core.service.RowWrites;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.RowScanner;
import com.cireda.ledger.core.storage.ScanLimit;
import com.cireda.ledger.core.storage.Table;
import com.google.common.collect.FluentIterable;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The refresh tokens of the devices that signed in through the identity provider. */
public final class ProviderGrants {
  /** Keeps the provider's users and devices apart from those that an administrator registers. */
  public static final String ID_PREFIX = "sso:";

  private final Transactions transactions;

  public ProviderGrants(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /** Replaces the device's grant. */
  public void putGrant(ProviderGrant grant) {
    commitChange(
        grant,
        snapshot -> {
          Proposal proposal =
              planPut(snapshot, grant.toBuilder().setAcceptedAt(snapshot.asOf()).build());
          Credential device = findDevice(snapshot, grant);
          if (device != null && !usesProvider(device)) {
            proposal.editCatalog().setCredential(device.toBuilder().setUsesProvider(true));
          }
          return proposal;
        });
  }

  /**
   * Gives a grant without a refresh token to each provider's token that the last restore kept
   * without its grant. It was never accepted, so the token ends as the restored ones do.
   */
  public void replaceLostGrants() {
    long restoreTime = findLastRestoreTime();
    if (restoreTime == 0) {
      return;
    }
    Snapshot latest = transactions.getLocalSnapshot();
    for (Credential device :
        latest.catalog().getCredentials().listDevices("", "", restoreTime, Integer.MAX_VALUE)) {
      ProviderGrant grant =
          ProviderGrant.newBuilder()
              .setDeviceId(device.getId())
              .setGeneration(device.getGeneration())
              .build();
      if (usesProvider(device) && isGrantMissing(latest, grant)) {
        commitChange(
            grant,
            snapshot ->
                isGrantMissing(snapshot, grant) ? planPut(snapshot, grant) : new Proposal());
      }
    }
  }

  private static boolean usesProvider(Credential device) {
    return device.getUsesProvider() || device.getId().startsWith(ID_PREFIX);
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
  public Iterable<ProviderGrant> scanGrants() {
    int partitionCount = transactions.getLocalSnapshot().catalog().getPartitionCount();
    return FluentIterable.from(IntStream.range(0, partitionCount).boxed().toList())
        .transformAndConcat(partition ->
            RowScanner.parseRows(
                ProviderGrant.parser(),
                RowScanner.scanRows(
                    new Read.Scan(
                        partition,
                        Table.PROVIDER_GRANTS,
                        Keys.FIRST,
                        Keys.LAST,
                        ScanLimit.BATCH,
                        false),
                    read -> transactions.getLocalSnapshot().readRows(read))));
  }

  /**
   * Returns the credential of the token for which {@code grant} was stored, unless that has ended.
   */
  public @Nullable Credential findDevice(ProviderGrant grant) {
    return findDevice(transactions.getLocalSnapshot(), grant);
  }

  /** Returns {@code next}, which is stored unless a sign-in has replaced {@code stored}. */
  public ProviderGrant replaceGrant(ProviderGrant stored, ProviderGrant.Builder next) {
    commitIfStored(stored, snapshot -> planPut(snapshot, next.build()));
    return next.build();
  }

  public long getSystemTime() {
    return transactions.getLocalSnapshot().asOf();
  }

  /** Returns zero if the cluster was not restored from a backup. */
  public long findLastRestoreTime() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    return snapshot.catalog().getLostIntervals().findLastRestoreTime(snapshot.asOf());
  }

  public void deleteGrant(ProviderGrant grant) {
    commitIfStored(grant, snapshot -> planDeletion(snapshot, grant));
  }

  /**
   * Deletes {@code grant} and lets its device's token expire, unless a sign-in has replaced the
   * grant. Unlike a revocation, an expiry still lets the tablet upload its sealed actions.
   *
   * @param verb what the provider does to the clinician, for the audit record
   */
  public void endGrant(ProviderGrant grant, String verb) {
    commitIfStored(
        grant,
        snapshot -> {
          Proposal proposal = planDeletion(snapshot, grant);
          Credential device = findDevice(snapshot, grant);
          if (device == null) {
            return proposal;
          }
          proposal
              .markChanged(Registers.EPOCH)
              .editCatalog()
              .setCredential(device.toBuilder().setExpiresAt(snapshot.asOf()));
          String detail =
              Principal.of(device).formatActor()
                  + ", because the identity provider "
                  + verb
                  + " clinician "
                  + device.getClinicianId();
          return Transactions.addAudit(proposal, snapshot, Principal.ROOT, "expire", "", detail);
        });
  }

  private void commitIfStored(ProviderGrant grant, Function<Snapshot, Proposal> planner) {
    commitChange(
        grant,
        snapshot ->
            grant.equals(readGrant(snapshot, grant.getDeviceId()))
                ? planner.apply(snapshot)
                : new Proposal());
  }

  private void commitChange(ProviderGrant grant, Function<Snapshot, Proposal> planner) {
    var _ =
        transactions.commitExclusive(
            Principal.ROOT,
            Registers.formatCredential(Credential.Kind.DEVICE, grant.getDeviceId()),
            planner);
  }

  private static @Nullable Credential findDevice(Snapshot snapshot, ProviderGrant grant) {
    Credential device =
        snapshot
            .catalog()
            .getCredentials()
            .get(Credential.Kind.DEVICE, grant.getDeviceId(), snapshot.asOf());
    return device == null
            || device.getRevoked()
            || device.getGeneration() != grant.getGeneration()
            || Principal.hasExpired(device, snapshot.asOf())
        ? null
        : device;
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
