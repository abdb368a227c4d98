package com.cireda.ledger.log.state;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/**
 * One of Ratis's segment files.
 *
 * @param lastIndex empty for the open segment
 */
public record Segment(Path file, long firstIndex, OptionalLong lastIndex) {
  /** The limit on an entry in Ratis's encoding. */
  public static final int MAX_ENTRY_BYTES = LogEntry.MAX_BYTES + 1_024;

  private static final Pattern NAME_PATTERN =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  /** Lists the segments in {@code directory}, in the order of their entries. */
  public static List<Segment> listSegments(Path directory) throws IOException {
    return DurableFiles.listFiles(directory).stream()
        .flatMap(Segment::parseName)
        .sorted(Comparator.comparingLong(Segment::firstIndex))
        .toList();
  }

  private static Stream<Segment> parseName(Path file) {
    Matcher name = NAME_PATTERN.matcher(String.valueOf(file.getFileName()));
    if (!name.matches()) {
      return Stream.empty();
    }
    String last = name.group(2);
    return Stream.of(
        new Segment(
            file,
            Long.parseLong(name.group(1)),
            last == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(last))));
  }

  public boolean isOpen() {
    return lastIndex.isEmpty();
  }

  /** Stops without an exception at a zeroed header and at an entry that the file's end cuts off. */
  public void readEntries(Consumer<LogEntryProto> consumer) throws IOException {
    LogSegment.readSegmentFile(
        file.toFile(),
        LogSegmentPath.matchLogSegment(file).getStartEnd(),
        SizeInBytes.valueOf(MAX_ENTRY_BYTES),
        CorruptionPolicy.EXCEPTION,
        null,
        consumer);
  }
}
