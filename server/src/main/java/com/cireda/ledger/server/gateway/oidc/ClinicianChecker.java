package com.cireda.ledger.server.gateway.oidc;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.ProviderGrant;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.oidc.IdentityProvider.Recheck;
import com.cireda.ledger.service.access.ProviderGrants;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.collect.ImmutableList;
import com.nimbusds.jose.EncryptionMethod;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWEAlgorithm;
import com.nimbusds.jose.JWEHeader;
import com.nimbusds.jose.JWEObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.DirectDecrypter;
import com.nimbusds.jose.crypto.DirectEncrypter;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the identity provider about each tablet's clinician, on the log's leader. A refusal ends the
 * token, and an acceptance moves the deadline that {@link GrantDeadlines} enforces.
 */
public final class ClinicianChecker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClinicianChecker.class);
  private static final int MAX_CONCURRENT_CHECK_COUNT = 8;
  private static final int MAX_THROTTLED_ATTEMPT_COUNT = 5;
  private static final Duration DOUBT_DELAY = Duration.ofSeconds(2);

  private final IdentityProvider provider;
  private final Cluster cluster;
  private final ProviderGrants grants;
  private final ClusterSecret secret;
  private final BooleanSupplier isLeader;
  private final Thread thread;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_CHECK_COUNT);
  private final Set<String> runningDeviceIds = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable String> lastFailure = new AtomicReference<>();

  public ClinicianChecker(
      IdentityProvider provider, Cluster cluster, ClusterSecret secret, BooleanSupplier isLeader) {
    this.provider = provider;
    this.cluster = cluster;
    grants = new ProviderGrants(cluster);
    this.secret = secret;
    this.isLeader = isLeader;
    thread = Thread.ofVirtual().name("clinician-checker").start(this::runChecks);
  }

  public IdentityProvider getProvider() {
    return provider;
  }

  /** Makes the token of {@code device} depend on the provider, which has just accepted its user. */
  public void watchDevice(Principal device, @Nullable String refreshToken) {
    grants.putGrant(
        ProviderGrant.newBuilder()
            .setDeviceId(device.id())
            .setGeneration(device.generation())
            .setSealedRefreshToken(refreshToken == null ? "" : sealToken(device.id(), refreshToken))
            .build());
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runChecks() {
    try {
      for (; ; Thread.sleep(1000)) {
        try {
          checkWhileLeader();
        } catch (RuntimeException e) {
          LOG.warn("The checks at the identity provider will start again: {}", e.toString());
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /**
   * Spreads each round evenly over its interval, partition by partition. The system time selects
   * the first partition, so a new leader continues where the previous one was.
   */
  private void checkWhileLeader() throws InterruptedException {
    if (!isLeader.getAsBoolean()) {
      return;
    }
    int partitionCount = cluster.getCatalog().getPartitionCount();
    long intervalNanos = provider.getRecheckInterval().toNanos();
    long slotNanos = intervalNanos / partitionCount;
    long slot = TimeUnit.MICROSECONDS.toNanos(grants.getSystemTime()) / slotNanos;
    for (long startNanos = System.nanoTime(); isLeader.getAsBoolean(); slot++) {
      int partition = (int) (slot % partitionCount);
      List<ProviderGrant> batch = listGrants(partition);
      for (int index = 0; index < batch.size() && isLeader.getAsBoolean(); index++) {
        sleepUntil(startNanos + slotNanos / batch.size() * index);
        startCheck(batch.get(index));
      }
      // After a delay, at most one round runs without pauses.
      startNanos = Math.max(startNanos + slotNanos, System.nanoTime() - intervalNanos);
      sleepUntil(startNanos);
      String failure = partition == 0 ? lastFailure.getAndSet(null) : null;
      if (failure != null) {
        LOG.warn("Some clinicians were not checked at the identity provider: {}", failure);
      }
    }
  }

  /** A halted partition must not delay the others. */
  private List<ProviderGrant> listGrants(int partition) {
    try {
      return ImmutableList.copyOf(grants.scanGrants(partition));
    } catch (RuntimeException e) {
      lastFailure.set(e.toString());
      return List.of();
    }
  }

  private static void sleepUntil(long deadlineNanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(deadlineNanos - System.nanoTime()));
  }

  private void startCheck(ProviderGrant grant) throws InterruptedException {
    if (runningDeviceIds.contains(grant.getDeviceId())) {
      return;
    }
    permits.acquire();
    runningDeviceIds.add(grant.getDeviceId());
    Thread.startVirtualThread(() -> {
      try {
        ProviderGrant doubted = checkDevice(grant);
        // The provider may still accept the refresh token, and only then does a refusal count.
        if (doubted != null) {
          Thread.sleep(DOUBT_DELAY);
          var _ = checkDevice(doubted);
        }
      } catch (RuntimeException | InterruptedException e) {
        lastFailure.set(e.toString());
      } finally {
        runningDeviceIds.remove(grant.getDeviceId());
        permits.release();
      }
    });
  }

  /** Returns the new grant if this check may have used up its refresh token unnoticed. */
  private @Nullable ProviderGrant checkDevice(ProviderGrant grant) throws InterruptedException {
    Credential device = grants.findDevice(grant);
    if (device == null) {
      grants.deleteGrant(grant);
      return null;
    }
    // The original cluster may have used a restored refresh token, and in a rehearsal still needs
    // it.
    if (grant.getSealedRefreshToken().isEmpty()
        || grant.getAcceptedAt() < grants.findLastRestoreTime()) {
      return null;
    }
    String refreshToken = unsealToken(grant);
    if (refreshToken == null) {
      return null;
    }
    ProviderGrant marked = grant.toBuilder().setMayBeUsed(!grant.getIsReusable()).build();
    if (!grants.replaceGrant(grant, marked)) {
      return null;
    }
    Recheck recheck = requestRecheck(device.getClinicianId(), refreshToken);
    ProviderGrant.Builder next = marked.toBuilder();
    if (recheck.nextRefreshToken() != null) {
      boolean isSame = recheck.nextRefreshToken().equals(refreshToken);
      next.setMayBeUsed(false)
          .setIsReusable(isSame)
          .setSealedRefreshToken(sealToken(grant.getDeviceId(), recheck.nextRefreshToken()));
    } else if (recheck.isTokenUnused()) {
      next.setMayBeUsed(grant.getMayBeUsed());
    }
    // The refusal of a refresh token that a lost reply may have used up proves nothing.
    if (recheck.verdict() == Recheck.Verdict.REFUSED
        && (recheck.nextRefreshToken() != null || !grant.getMayBeUsed())) {
      grants.endGrant(marked, recheck.cause());
      return null;
    }
    if (recheck.verdict() == Recheck.Verdict.ACCEPTED) {
      next.setAcceptedAt(grants.getSystemTime());
    } else {
      lastFailure.set(recheck.cause());
    }
    return grants.replaceGrant(marked, next.build()) && next.getMayBeUsed() && !grant.getMayBeUsed()
        ? next.build()
        : null;
  }

  /** A throttled check keeps its permit while it waits, which slows the whole round. */
  private Recheck requestRecheck(String clinicianId, String refreshToken)
      throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      Recheck recheck = provider.recheckClinician(clinicianId, refreshToken);
      if (recheck.retryDelay() == null || attempt == MAX_THROTTLED_ATTEMPT_COUNT) {
        return recheck;
      }
      Thread.sleep(recheck.retryDelay());
    }
  }

  /** Returns null if the clusterSecret has changed, which has also ended the device's token. */
  private @Nullable String unsealToken(ProviderGrant grant) {
    try {
      JWEObject sealed = JWEObject.parse(grant.getSealedRefreshToken());
      sealed.decrypt(new DirectDecrypter(deriveKey(grant.getDeviceId())));
      return sealed.getPayload().toString();
    } catch (ParseException | JOSEException _) {
      return null;
    }
  }

  private String sealToken(String deviceId, String refreshToken) {
    var sealed =
        new JWEObject(
            new JWEHeader(JWEAlgorithm.DIR, EncryptionMethod.A256GCM), new Payload(refreshToken));
    try {
      sealed.encrypt(new DirectEncrypter(deriveKey(deviceId)));
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
    return sealed.serialize();
  }

  private byte[] deriveKey(String deviceId) {
    return secret.deriveBytes("providerGrant", deviceId);
  }
}
