package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.StreamSupport;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@code state.json} and one file per action appended since, readable by their owner only.
 * Each has a copy without packages, which is read if the file is damaged. With a key, the
 * subdirectory {@code sealed} is a storage without one, from which {@link Tablet#relayActions}
 * uploads the pending actions if the key is lost. Only the cluster can read them.
 */
public final class FileTabletStorage implements TabletStorage {
  private static final String COPY_PREFIX = "copy-";

  private final DirectoryLock lock;
  private final Path directory;
  private final Path stateFile;
  private final FileCipher cipher;
  private final SealedCopies sealedCopies = new SealedCopies();

  /** Null without a key. The lock of this directory guards its writes. */
  private final @Nullable FileTabletStorage sealedStorage;

  /**
   * Encrypts with the AES {@code key}, which the application keeps outside {@code directory}. Files
   * that were written without a key are encrypted when they are loaded.
   */
  public FileTabletStorage(Path directory, SecretKey key) {
    this(directory, new FileCipher(Objects.requireNonNull(key, "key")));
  }

  private FileTabletStorage(Path directory, FileCipher cipher) {
    this.cipher = cipher;
    this.directory = directory;
    lock = new DirectoryLock(directory);
    stateFile = directory.resolve("state.json");
    sealedStorage = cipher.key() == null ? null : openSealedCopies(directory);
  }

  /** Whoever can read {@code directory} can read its patients' charts. */
  public static FileTabletStorage openUnencrypted(Path directory) {
    return new FileTabletStorage(directory, new FileCipher(null));
  }

  /** Opens what {@link Tablet#relayActions} can upload from {@code directory} without its key. */
  public static FileTabletStorage openSealedCopies(Path directory) {
    return openUnencrypted(directory.resolve("sealed"));
  }

  @Override
  public TabletState loadState() {
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lock.runRead(() -> {
      // A killed write leaves its temporary file, which may have every package.
      deleteFiles(".*.tmp");
      for (Path file : listFiles("{," + COPY_PREFIX + "}{state,action-*}.json")) {
        cipher.encryptFile(file);
      }
      TabletState state = readState();
      sealedCopies.setState(state);
      try {
        initializeSealedStorage();
      } catch (IOException _) {
        // The packages and actions stay readable. The next write reports the failure.
      }
      return state;
    });
  }

  @Override
  public void appendAction(Action action) {
    lock.runWrite(() -> {
      initializeSealedStorage();
      if (sealedStorage != null) {
        sealedStorage.writeAction(sealedCopies.sealAction(action));
      }
      writeAction(action);
    });
  }

  @Override
  public void saveState(TabletState state) {
    lock.runWrite(() -> {
      writeState(state);
      sealedCopies.setState(state);
      if (sealedStorage != null) {
        writeSealedState(sealedStorage);
      }
    });
  }

  private TabletState readState() throws IOException {
    TabletState saved =
        Files.exists(stateFile) ? readFile(stateFile, TabletState.class) : TabletState.EMPTY;
    List<Action> appended = new ArrayList<>();
    for (Path file : listFiles("action-*")) {
      appended.add(readFile(file, Action.class));
    }
    return saved.withActions(appended);
  }

  private void initializeSealedStorage() throws IOException {
    if (sealedStorage != null && !Files.exists(sealedStorage.stateFile)) {
      writeSealedState(sealedStorage);
    }
  }

  private void writeSealedState(FileTabletStorage target) throws IOException {
    Files.createDirectories(target.directory);
    target.writeState(sealedCopies.sealState());
  }

  private void writeAction(Action action) throws IOException {
    writeFile(getActionFile(action.sequence()), action, action);
  }

  private Path getActionFile(long sequence) {
    return directory.resolve(String.format(Locale.ROOT, "action-%019d.json", sequence));
  }

  private void writeState(TabletState state) throws IOException {
    Path lastFile = getActionFile(state.lastSequence());
    // After a renumbering, such files would be loaded as further actions.
    if (listFiles("action-*").stream().anyMatch(file -> file.compareTo(lastFile) > 0)) {
      replaceFiles(readState());
    }
    replaceFiles(state);
  }

  private void replaceFiles(TabletState state) throws IOException {
    writeFile(stateFile, state, state.withoutPackages());
    // Action files that survive a crash here are ignored on loading, by lastSequence.
    deleteFiles("{action-*," + COPY_PREFIX + "action-*,.*.tmp}");
  }

  /** The copy is never older than a write that has returned. */
  private void writeFile(Path file, Object value, Object copy) throws IOException {
    ChecksummedJson.writeFile(getCopy(file), copy, cipher);
    ChecksummedJson.writeFile(file, value, cipher);
  }

  private <T> T readFile(Path file, Class<T> type) throws IOException {
    try {
      return ChecksummedJson.readFile(file, type, cipher);
    } catch (IOException damage) {
      try {
        return ChecksummedJson.readFile(getCopy(file), type, cipher);
      } catch (IOException e) {
        damage.addSuppressed(e);
        throw damage;
      }
    }
  }

  private static Path getCopy(Path file) {
    return file.resolveSibling(COPY_PREFIX + file.getFileName());
  }

  private void deleteFiles(String glob) throws IOException {
    for (Path file : listFiles(glob)) {
      Files.delete(file);
    }
  }

  private List<Path> listFiles(String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      return StreamSupport.stream(files.spliterator(), false).sorted().toList();
    }
  }
}
