package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Acknowledged writes and earlier answers survive SIGKILL. */
class CrashTest {
  @RegisterExtension final TestLedger ledger = new TestLedger();
  private final Map<String, JsonNode> answersByPath = new LinkedHashMap<>();
  private String memberId;
  private TestDevice device;
  private int writeCount;

  @BeforeEach
  void downloadAlert() {
    memberId = ledger.enrollMemberWithAlert("a");
    device = ledger.createDevice("tablet", memberId).downloadPackages();
  }

  /** Killing each node in turn includes the leader, so this also covers a failover. */
  @Test
  void eachNodeAndThenAllNodesAreKilled() throws Exception {
    List<ClusterFile.Node> nodes = ledger.getClusterFile().nodes();
    for (ClusterFile.Node killedNode : nodes) {
      recordAnswers();
      writeCorrectionAndAction();
      ledger.getCluster().killNode(killedNode.id());
      assertNothingChanged(nodes.stream().filter(node -> !node.equals(killedNode)).toList());
      writeCorrectionAndAction();
      ledger.getCluster().startNodes();
      assertNothingChanged(List.of(killedNode));
    }
    recordAnswers();
    writeCorrectionAndAction();
    TaskGroup.runForEach(nodes, nodes.size(), node -> ledger.getCluster().killNode(node.id()));
    ledger.getCluster().startNodes();

    assertNothingChanged(nodes);
  }

  @Test
  void concurrentResendsAfterLostReplyAndRestartHaveOneEffect() throws Exception {
    Action action = device.createAction(memberId, "accept");
    Request request = device.createUploadRequest(action);
    List<ClusterFile.Node> nodes = ledger.getClusterFile().nodes();
    RecordedTransport.Interceptor replyDropper =
        attempt -> {
          ledger.getRecordedTransport().recordLostReply(attempt);
          return true;
        };
    Attempt lost =
        ledger
            .getTransport()
            .sendOnce(request.withTag(replyDropper), nodes.getFirst().url())
            .join();
    ledger.getCluster().killNode(nodes.getFirst().id());
    ledger.getCluster().startNodes();
    ledger.sendFacts("lab", ledger.createFacts("a").createEgfr(2, 60));

    List<CompletableFuture<SyncReply>> resends =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> device.uploadActions(action), Thread::startVirtualThread))
            .limit(2)
            .toList();

    List<SyncReply.Result> original =
        lost.reply().requireSuccess().parseBody(SyncReply.class).results();
    assertThat(original).extracting(SyncReply.Result::outcome).containsExactly("applied");
    assertThat(resends)
        .extracting(reply -> reply.join().results())
        .containsExactly(original, original);
    assertThat(ledger.readList(memberId, "actions", null)).hasSize(1);
  }

  private void writeCorrectionAndAction() {
    writeCount++;
    ledger.sendFacts("lab", ledger.createFacts("a").createEgfr(1 + writeCount, 20 + writeCount));
    device.uploadActions(device.downloadPackages().createAction(memberId, "accept"));
  }

  private void recordAnswers() {
    Instant asOf = ledger.readTime();
    for (String resource :
        List.of("facts?history=true&", "facts?", "recommendations?", "actions?")) {
      String path = "/v1/members/" + memberId + "/" + resource + "asOf=" + asOf;
      answersByPath.put(path, ledger.getAdmin().get(path));
    }
  }

  private void assertNothingChanged(List<ClusterFile.Node> nodes) {
    for (ClusterFile.Node node : nodes) {
      assertThat(ledger.readFromNode(node, "/v1/members/" + memberId + "/actions").path("actions"))
          .hasSize(writeCount);
      assertThat(
              ledger
                  .readFromNode(node, "/v1/members/" + memberId + "/facts?history=true")
                  .path("facts"))
          .hasSize(2 + writeCount);
      for (var answer : answersByPath.entrySet()) {
        assertThat(ledger.readFromNode(node, answer.getKey())).isEqualTo(answer.getValue());
      }
    }
  }
}
