package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Transactions;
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
