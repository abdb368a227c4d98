package com.cireda.ledger.cli.feed;

import com.cireda.ledger.cli.common.ShutdownHook;
import com.cireda.ledger.feeds.hl7.MllpServer;
import com.cireda.ledger.feeds.load.ReadOptions;
import com.cireda.ledger.feeds.load.SessionClient;
import com.cireda.ledger.feeds.load.TextLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cireda mllp}. */
@Command(
    name = "mllp",
    description =
        "Receive a source's HL7 v2 messages over MLLP, and acknowledge each once it is committed.")
public final class MllpCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SourceOptions source;
  @Mixin private NewSourceOptions newSource;
  @Mixin private InputOptions input;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      defaultValue = "127.0.0.1",
      description =
          "The address to listen on (default: ${DEFAULT-VALUE}). MLLP has no encryption or authentication.")
  private InetAddress bindAddress;

  @Option(
      names = "--port",
      paramLabel = "P",
      defaultValue = "2575",
      description = "The port to listen on; 0 picks a free one (default: ${DEFAULT-VALUE}).")
  private int port;

  @Override
  public Integer call() throws IOException {
    PrintWriter messages = spec.commandLine().getErr();
    ReadOptions options = input.createReadOptions(source, false);
    return source.runWithSource(
        admin -> newSource.configureSource(admin, source.sourceId, messages),
        session -> {
          newSource.requireMatch(session);
          var loader = new TextLoader(session, options);
          try (var server =
                  new MllpServer(
                      new InetSocketAddress(bindAddress, port),
                      source.resolveSpoolDirectory(session),
                      (frame, delivery) ->
                          loader.commitFrame(
                              frame,
                              delivery,
                              counts -> counts.formatNotes().forEach(messages::println)),
                      new SessionClient(session));
              var _ = new ShutdownHook(server::close)) {
            spec.commandLine()
                .getOut()
                .println(
                    "Listening for MLLP on "
                        + bindAddress.getHostAddress()
                        + ":"
                        + server.getPort());
            server.serveConnections();
          }
          return 0;
        });
  }
}
