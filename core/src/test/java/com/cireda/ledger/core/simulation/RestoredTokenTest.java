package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.service.access.AccessService;
import com.cireda.ledger.core.service.api.Ledger;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RestoredTokenTest {
  @Test
  void registrationAfterARestoreRepeatsNoLostToken() {
    var random = new Random(0);
    Cluster gateway =
        new SimulatedCluster(
                random, new Scheduler(random), new Coverage(), TimeUnit.DAYS.toMicros(20_000))
            .connectGateway(_ -> {});
    AccessService access = new Ledger(gateway).getAccess();
    access.putDevice(ROOT, "known", "first");
    new Transactions(gateway, null)
        .commitPlan(
            ROOT,
            _ -> {
              var restore = new Proposal();
              restore.editCatalog().setRestoredBackupTime(1);
              return restore;
            });
    gateway.awaitCatalog(gateway.commitBarrier().index());

    Map.of("unknown", 1, "known", 2)
        .forEach((deviceId, lostGeneration) -> {
          access.authenticatePrincipal(access.putDevice(ROOT, deviceId, "second").principal());
          var lost = new Principal(Credential.Kind.DEVICE, deviceId, lostGeneration);
          assertThatThrownBy(() -> access.authenticatePrincipal(lost))
              .hasMessageContaining("revoked or unknown");
        });
  }
}
