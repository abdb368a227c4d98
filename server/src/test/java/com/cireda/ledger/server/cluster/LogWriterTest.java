package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogWriterTest {
  @Test
  void proposalIsVoidIfALaterTopologyReplacedTheSecret() {
    var conditions = new ArrayList<Condition>();
    ReplicatedLog log =
        Reflection.newProxy(
            ReplicatedLog.class,
            (_, _, arguments) -> {
              conditions.addAll(((LogEntry) arguments[0]).conditions());
              return new CompletableFuture<>();
            });

    var _ = new LogWriter(log, new LocalReplicas(1), 1).submitProposal(new Proposal());

    assertThat(conditions).containsExactly(new Condition("cluster:secret", 0, 0));
  }
}
