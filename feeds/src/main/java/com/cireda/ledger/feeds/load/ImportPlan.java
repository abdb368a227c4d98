package com.cireda.ledger.feeds.load;

import com.cireda.ledger.feeds.TextFiles;
import com.cireda.ledger.feeds.fhir.BulkManifest;
import com.cireda.ledger.feeds.fhir.FhirReader;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of an import, with Bulk Data manifests replaced by the files that they list. */
public record ImportPlan(List<InputFile> files, Map<Path, BulkManifest> manifests) {
  private static final int TAIL_SIZE_BYTES = 512;

  /**
   * A line break (also in the other byte order of UTF-16), an end mark, a batch trailer or OBX-11.
   */
  private static final Pattern COMPLETE_END =
      Pattern.compile(
          "([\\r\\n\\x1a\\x1c\\x{a00}\\x{d00}]\\s*|[\\r\\n]([BF]TS(\\W\\d*)?|OBX(\\|[^|\\r\\n]*){10}\\|[A-Z]))\\z");

  /** {@code lineDelimited} marks FHIR NDJSON; {@code manifest} lists the file. */
  public record InputFile(
      Path path, Format format, boolean lineDelimited, @Nullable BulkManifest manifest) {
    /**
     * Whether the first {@code sizeBytes} end inside a line whose syntax does not show that it is
     * complete.
     */
    boolean isUnterminated(Charset charset, long sizeBytes) throws IOException {
      if (format == Format.FHIR && (!lineDelimited || sizeBytes == 0)) {
        return false;
      }
      try (InputStream input = Files.newInputStream(path)) {
        input.skipNBytes(Math.max(0, sizeBytes - TAIL_SIZE_BYTES));
        var tail =
            new String(input.readNBytes((int) Math.min(sizeBytes, TAIL_SIZE_BYTES)), charset);
        // The reader finds a quote that closes no field.
        if (COMPLETE_END.matcher(tail).find() || (format == Format.CSV && tail.endsWith("\""))) {
          return false;
        }
      }
      if (format != Format.FHIR) {
        return true;
      }
      try (BufferedReader text = TextFiles.openText(path, charset)) {
        return !FhirReader.isJson(text.lines().reduce("", (_, line) -> line));
      } catch (UncheckedIOException _) {
        return true; // The file also fails when it is loaded, which reports the cause.
      }
    }
  }

  /** Checks every path, so that a mistyped one stops the import before it saves anything. */
  public static ImportPlan create(List<Path> paths, @Nullable Format format, Charset charset)
      throws IOException {
    Map<Path, InputFile> files = new LinkedHashMap<>();
    Map<Path, BulkManifest> manifests = new LinkedHashMap<>();
    for (Path path : paths) {
      InputFile file = describeFile(path, format);
      Optional<BulkManifest> manifest =
          file.format() == Format.FHIR && !file.lineDelimited()
              ? readManifest(path, charset)
              : Optional.empty();
      if (manifest.isEmpty()) {
        files.putIfAbsent(path.toRealPath(), file);
        continue;
      }
      for (Path listed :
          Stream.concat(
                  manifest.get().outputFiles().stream(), manifest.get().deletionFiles().stream())
              .toList()) {
        files.put(listed.toRealPath(), new InputFile(listed, Format.FHIR, true, manifest.get()));
      }
      manifests.put(path, manifest.get());
    }
    return new ImportPlan(List.copyOf(files.values()), manifests);
  }

  /** Any change to the files, the options or the source gives another id. */
  String computeId(SourceSession session, ReadOptions options) throws IOException {
    var key =
        new StringBuilder(
            String.join(
                "\n",
                session.sourceId(),
                session.source().kind(),
                String.valueOf(session.getZone()),
                options.toString()));
    for (InputFile input : files) {
      key.append('\n')
          .append(
              List.of(
                  input.path().toRealPath(),
                  input.format(),
                  Files.size(input.path()),
                  Files.getLastModifiedTime(input.path())));
    }
    return LoadItem.computeDigest(key.toString());
  }

  /** A file that was written again is another input. */
  static String computeFileId(File file) {
    return LoadItem.computeDigest(file.getName() + " " + file.length() + " " + file.lastModified());
  }

  private static InputFile describeFile(Path path, @Nullable Format format) throws IOException {
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    }
    if (!Files.isRegularFile(path)) {
      throw new IOException(
          path + " is not a regular file; name the files, or the manifest of an export");
    }
    Format fileFormat =
        format != null
            ? format
            : Format.findByExtension(path)
                .orElseThrow(() ->
                    new IOException(
                        path
                            + ": the name does not show the format; pass --format fhir, hl7v2 or csv"));
    return new InputFile(
        path, fileFormat, Set.of("ndjson", "jsonl").contains(Format.getExtension(path)), null);
  }

  private static Optional<BulkManifest> readManifest(Path path, Charset charset)
      throws IOException {
    try {
      return BulkManifest.read(path, charset);
    } catch (IOException | UncheckedIOException e) {
      throw new IOException(path + ": " + TextFiles.describeFailure(e, charset), e);
    }
  }
}
