package com.cireda.ledger.server.gateway.oidc;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.model.ProviderGrant;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.access.ProviderGrants;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.nimbusds.jose.EncryptionMethod;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWEAlgorithm;
import com.nimbusds.jose.JWEHeader;
import com.nimbusds.jose.JWEObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.DirectDecrypter;
import com.nimbusds.jose.crypto.DirectEncrypter;
import java.text.ParseException;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the tokens of the tablets whose clinicians the identity provider no longer accepts. Only the
 * log's leader asks, and only a refusal ends a token, so an outage of the provider ends none.
 */
public final class ClinicianChecker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClinicianChecker.class);
  private static final int MAX_CONCURRENT_CHECK_COUNT = 8;

  /** How long a token lasts once its refresh token can no longer show anything. */
  private static final long GRACE_MICROS = TimeUnit.DAYS.toMicros(7);

  private final IdentityProvider provider;
  private final ProviderGrants grants;
  private final ClusterSecret secret;
  private final BooleanSupplier isLeader;
  private final Thread thread;
  private boolean hasReplacedLostGrants;

  public ClinicianChecker(
      IdentityProvider provider, Cluster cluster, ClusterSecret secret, BooleanSupplier isLeader) {
    this.provider = provider;
    grants = new ProviderGrants(cluster);
    this.secret = secret;
    this.isLeader = isLeader;
    thread = Thread.ofVirtual().name("clinician-checker").start(this::runChecks);
  }

  public IdentityProvider getProvider() {
    return provider;
  }

  /** Has the provider asked about the clinician of {@code device} until that token ends. */
  public void watchDevice(Principal device, String refreshToken) {
    grants.putGrant(
        ProviderGrant.newBuilder()
            .setDeviceId(device.id())
            .setGeneration(device.generation())
            .setSealedRefreshToken(sealToken(device.id(), refreshToken))
            .build());
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runChecks() {
    try {
      while (true) {
        long startNanos = System.nanoTime();
        if (isLeader.getAsBoolean()) {
          checkDevices();
          Thread.sleep(provider.getRecheckInterval().minusNanos(System.nanoTime() - startNanos));
        }
        Thread.sleep(1000);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void checkDevices() throws InterruptedException {
    var permits = new Semaphore(MAX_CONCURRENT_CHECK_COUNT);
    var lastFailure = new AtomicReference<RuntimeException>();
    try (ExecutorService checks = Executors.newVirtualThreadPerTaskExecutor()) {
      if (!hasReplacedLostGrants) {
        grants.replaceLostGrants();
        hasReplacedLostGrants = true;
      }
      for (ProviderGrant grant : grants.scanGrants()) {
        permits.acquire();
        if (!isLeader.getAsBoolean()) {
          break;
        }
        checks.execute(() -> {
          try {
            checkDevice(grant);
          } catch (RuntimeException e) {
            lastFailure.set(e);
          } finally {
            permits.release();
          }
        });
      }
    } catch (RuntimeException e) {
      lastFailure.set(e);
    }
    if (lastFailure.get() != null) {
      LOG.warn(
          "Some clinicians were not checked at the identity provider: {}",
          Objects.toString(lastFailure.get()));
    }
  }

  private void checkDevice(ProviderGrant grant) {
    Credential device = grants.findDevice(grant);
    if (device == null) {
      grants.deleteGrant(grant);
      return;
    }
    long restoreTime = grants.findLastRestoreTime();
    if (grant.getAcceptedAt() < restoreTime) {
      // The original cluster may have used the refresh token, and in a rehearsal it still needs it.
      endAfterGrace(grant, restoreTime);
      return;
    }
    String refreshToken;
    try {
      JWEObject sealed = JWEObject.parse(grant.getSealedRefreshToken());
      sealed.decrypt(new DirectDecrypter(deriveKey(grant.getDeviceId())));
      refreshToken = sealed.getPayload().toString();
    } catch (ParseException | JOSEException _) {
      // The clusterSecret has changed, which has also ended the device's token.
      grants.deleteGrant(grant);
      return;
    }
    ProviderGrant marked =
        grant.getMayBeUsed()
            ? grant
            : grants.replaceGrant(grant, grant.toBuilder().setMayBeUsed(true));
    IdentityProvider.Recheck recheck =
        provider.recheckClinician(device.getClinicianId(), refreshToken);
    if (recheck.nextRefreshToken() == null && grant.getMayBeUsed()) {
      endAfterGrace(marked, grant.getAcceptedAt());
    } else if (recheck.nextRefreshToken() == null || !recheck.isClinician()) {
      grants.endGrant(marked, "refuses");
    } else {
      var _ =
          grants.replaceGrant(
              marked,
              marked.toBuilder()
                  .setSealedRefreshToken(sealToken(grant.getDeviceId(), recheck.nextRefreshToken()))
                  .setAcceptedAt(grants.getSystemTime())
                  .setMayBeUsed(false));
    }
  }

  private void endAfterGrace(ProviderGrant grant, long startTime) {
    if (grants.getSystemTime() >= startTime + GRACE_MICROS) {
      grants.endGrant(grant, "has for 7 days not confirmed");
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
