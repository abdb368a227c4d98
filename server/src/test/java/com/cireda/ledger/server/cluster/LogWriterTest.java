package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Update;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogWriterTest {
  @Test
  void proposalsNameTheSystemTimeAsTheLogDoes() {
    assertThat(new Proposal().requireBefore(1).getConditions())
        .containsExactly(new Proposal.Condition(Condition.SYSTEM_TIME_KEY, 0, 0));
  }

  @Test
  void proposalIsVoidIfALaterTopologyReplacedTheSecret() {
    var entries = new ArrayList<LogEntry>();
    ReplicatedLog log =
        Reflection.newProxy(
            ReplicatedLog.class,
            (_, _, arguments) -> {
              entries.add((LogEntry) arguments[0]);
              return CompletableFuture.failedFuture(new IOException("no leader"));
            });
    var writer = new LogWriter(log, new LocalReplicas(1), 1);
    Topology changed = Topology.NONE.withSecretFingerprint(1).withSecretFingerprint(2);

    assertThatThrownBy(() -> writer.submitTopology(changed, null)).hasMessage("no leader");
    var _ = writer.submitProposal(new Proposal());

    assertThat(entries.getFirst().updates()).contains(new Update.ToValue("cluster:secret", 1));
    assertThat(entries.getLast().conditions())
        .containsExactly(new Condition("cluster:secret", 0, 0));
  }
}
