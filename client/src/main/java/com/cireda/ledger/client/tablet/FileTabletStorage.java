package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import javax.crypto.SecretKey;

/**
 * Keeps {@code state.json} and one file per action appended since, readable by their owner only.
 */
public final class FileTabletStorage implements TabletStorage {
  private final Path directory;
  private final Path stateFile;
  private final FileCipher cipher;

  /** Does not encrypt. */
  public FileTabletStorage(Path directory) {
    this(directory, new FileCipher(null));
  }

  /** Encrypts with the AES {@code key}, which the application keeps outside {@code directory}. */
  public FileTabletStorage(Path directory, SecretKey key) {
    this(directory, new FileCipher(Objects.requireNonNull(key, "key")));
  }

  private FileTabletStorage(Path directory, FileCipher cipher) {
    this.cipher = cipher;
    this.directory = directory;
    stateFile = directory.resolve("state.json");
  }

  @Override
  public TabletState loadState() {
    try {
      Files.createDirectories(directory);
      TabletState saved =
          Files.exists(stateFile)
              ? ChecksummedJson.readFile(stateFile, TabletState.class, cipher)
              : TabletState.EMPTY;
      List<Action> appended = new ArrayList<>();
      for (Path file : listActionFiles()) {
        appended.add(ChecksummedJson.readFile(file, Action.class, cipher));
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
          action,
          cipher);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void saveState(TabletState state) {
    try {
      ChecksummedJson.writeFile(stateFile, state, cipher);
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
