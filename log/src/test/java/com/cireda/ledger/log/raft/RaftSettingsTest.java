package com.cireda.ledger.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;

class RaftSettingsTest {
  private final RaftProperties properties =
      RaftSettings.createProperties(createConfig(), Path.of("raft"));

  /**
   * Ratis's default closes the server after a pause of 60 s, which is too long to wait for here.
   */
  @Test
  void noPauseClosesTheServer() {
    assertThat(RaftServerConfigKeys.closeThreshold(properties).toLong(TimeUnit.DAYS))
        .isGreaterThan(365);
  }

  @Test
  void entriesAreSyncedBeforeTheyAreAcknowledged() {
    assertThat(RaftServerConfigKeys.Log.unsafeFlushEnabled(properties)).isFalse();
    assertThat(RaftServerConfigKeys.Log.asyncFlushEnabled(properties)).isFalse();
    assertThat(RaftServerConfigKeys.Log.useMemory(properties)).isFalse();
  }

  private static LogConfig createConfig() {
    Peer self = new Peer("n0", "127.0.0.1", 1);
    Path unused = Path.of("unused");
    return new LogConfig(
        "test",
        new HistoryId("test"),
        self,
        List.of(self),
        unused,
        new TlsFiles(unused, unused, unused),
        LogState.INITIAL);
  }
}
