package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Keeps {@code state.json} and one file per action appended since, readable by their owner only.
 */
public final class FileTabletStorage implements TabletStorage {
  private final Path directory;
  private final Path stateFile;

  public FileTabletStorage(Path directory) {
    this.directory = directory;
    stateFile = directory.resolve("state.json");
  }

  @Override
  public TabletState loadState() {
    try {
      Files.createDirectories(directory);
      TabletState saved =
          Files.exists(stateFile)
              ? ChecksummedJson.readFile(stateFile, TabletState.class)
              : TabletState.EMPTY;
      List<Action> appended = new ArrayList<>();
      for (Path file : listActionFiles()) {
        appended.add(ChecksummedJson.readFile(file, Action.class));
      }
      return saved.withActions(appended);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void appendAction(Action action) {
    try {
      ChecksummedJson.writeFile(
          directory.resolve(String.format(Locale.ROOT, "action-%019d.json", action.sequence())),
          action);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void saveState(TabletState state) {
    try {
      ChecksummedJson.writeFile(stateFile, state);
      // Action files that survive a crash here are ignored on loading, by lastSequence.
      for (Path file : listActionFiles()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Path> listActionFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith("action-"))
          .sorted()
          .toList();
    }
  }
}
