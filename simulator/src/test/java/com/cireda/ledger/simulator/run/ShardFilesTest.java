package com.cireda.ledger.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.simulator.measure.TaskGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardFilesTest {
  @TempDir Path directory;

  @Test
  void receiverStoresOnlyTheFilesOfASenderWithItsSecret() throws IOException, InterruptedException {
    Path receiver = Files.createDirectory(directory.resolve("receiver"));
    Path sender = directory.resolve("sender");
    Path stranger = Files.createDirectory(directory.resolve("stranger"));
    Files.writeString(
        Files.createDirectories(sender.resolve("history")).resolve("a.history"), "attempts");
    Files.writeString(stranger.resolve("other.json"), "other");

    try (var server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
        var tasks = new TaskGroup()) {
      var address = (InetSocketAddress) server.getLocalSocketAddress();
      tasks.startTask(() -> new ShardFiles(receiver, "secret").receiveFiles(server, 1));
      assertThatThrownBy(() -> new ShardFiles(stranger, "guess!").sendFiles(address))
          .hasMessageContaining("cannot send " + stranger);
      new ShardFiles(sender, "secret").sendFiles(address);
      tasks.awaitAll();
    }

    assertThat(receiver.resolve("history/a.history")).hasContent("attempts");
    assertThat(receiver.resolve("other.json")).doesNotExist();
  }
}
