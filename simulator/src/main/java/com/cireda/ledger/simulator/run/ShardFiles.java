package com.cireda.ledger.simulator.run;

import com.cireda.ledger.client.ClusterFile;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies every shard's {@link SimulationDirectory} into that of the first, over TCP. The files have
 * only synthetic data, and no token.
 *
 * @param secret what a sender must present; the shards exchange it through the cluster
 */
record ShardFiles(Path root, String secret) {
  private static final Logger LOG = LoggerFactory.getLogger(ShardFiles.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Waits for the other shards, and then receives their files or sends its own. */
  static void gatherFiles(SimulationDirectory directory, ShardBarrier barrier)
      throws IOException, InterruptedException {
    Path root = directory.root();
    String name = "check-" + directory.reserveCheckNumber();
    if (barrier.shard().index() > 0) {
      // The value has the form HOST/PORT/SECRET.
      String[] receiver = barrier.exchangeValues(name, "sender").getFirst().split("/", -1);
      new ShardFiles(root, receiver[2])
          .sendFiles(new InetSocketAddress(receiver[0], Integer.parseInt(receiver[1])));
      return;
    }
    var files = new ShardFiles(root, UUID.randomUUID().toString());
    try (var server =
        new ServerSocket(0, barrier.shard().count(), findLocalAddress(barrier.cluster()))) {
      barrier.exchangeValues(
          name,
          "%s/%d/%s"
              .formatted(
                  server.getInetAddress().getHostAddress(), server.getLocalPort(), files.secret));
      files.receiveFiles(server, barrier.shard().count() - 1);
    }
  }

  /** Returns the address from which this machine reaches the first node. No packet is sent. */
  private static InetAddress findLocalAddress(ClusterFile cluster) throws IOException {
    URI url = cluster.nodes().getFirst().url();
    try (var socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(url.getHost(), Math.max(1, url.getPort())));
      return socket.getLocalAddress();
    }
  }

  /** Returns once the receiver has stored every file. */
  void sendFiles(InetSocketAddress receiver) throws IOException {
    LOG.info("Sending {} to the first shard at {}", root, receiver);
    try (var socket = new Socket(receiver.getAddress(), receiver.getPort());
        Stream<Path> paths = Files.walk(root)) {
      var output = new BufferedOutputStream(socket.getOutputStream(), 1 << 16);
      output.write(secret.getBytes(StandardCharsets.UTF_8));
      var archive = new ZipOutputStream(output);
      archive.setLevel(Deflater.NO_COMPRESSION);
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        archive.putNextEntry(new ZipEntry(root.relativize(file).toString()));
        Files.copy(file, archive);
      }
      archive.finish();
      output.flush();
      socket.shutdownOutput();
      if (socket.getInputStream().read() < 0) {
        throw new IOException("the connection closed before the files were stored");
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot send %s to the first shard at %s: %s".formatted(root, receiver, e.getMessage()),
          e);
    }
  }

  void receiveFiles(ServerSocket server, int senderCount) throws IOException {
    server.setSoTimeout((int) TIMEOUT.toMillis());
    for (int receivedCount = 0; receivedCount < senderCount; ) {
      try (Socket socket = server.accept()) {
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        var input = new BufferedInputStream(socket.getInputStream(), 1 << 16);
        byte[] expected = secret.getBytes(StandardCharsets.UTF_8);
        if (MessageDigest.isEqual(input.readNBytes(expected.length), expected)) {
          extractFiles(new ZipInputStream(input));
          input.transferTo(OutputStream.nullOutputStream());
          socket.getOutputStream().write(1);
          LOG.info("Received the files of {} of {} other shards", ++receivedCount, senderCount);
        }
      } catch (SocketTimeoutException e) {
        throw new IOException(
            "%d of %d other shards sent their files to %s"
                .formatted(receivedCount, senderCount, server.getLocalSocketAddress()),
            e);
      }
    }
  }

  private void extractFiles(ZipInputStream archive) throws IOException {
    for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
      Path file = root.resolve(entry.getName()).normalize();
      if (!file.startsWith(root)) {
        throw new IOException("the name %s is outside %s".formatted(entry.getName(), root));
      }
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      Path partial = file.resolveSibling(file.getFileName() + ".partial");
      Files.copy(archive, partial, StandardCopyOption.REPLACE_EXISTING);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
