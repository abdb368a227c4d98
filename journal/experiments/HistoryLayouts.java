import com.cireda.ledger.core.model.*;
import com.cireda.ledger.core.storage.Keys;
import com.github.luben.zstd.Zstd;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import org.rocksdb.*;

/**
 * Writes a sixteenth of a node's year of syncs in one history layout.
 * Arguments: LAYOUT SOURCE_STORES OUTPUT_DIRECTORY. Events are those of a real node, with new times.
 */
public class HistoryLayouts {
  static final int DEVICES = 500, MEMBERS_PER_SYNC = 25, DAYS = 365, STORES = 4, DAYS_PER_FLUSH = 5;
  record Event(byte[] key, byte[] value, int member) {}

  public static void main(String[] arguments) throws Exception {
    RocksDB.loadLibrary();
    String layout = arguments[0];
    boolean perSync = layout.equals("per-sync");
    List<MemberEvent> templates = readTemplates(Path.of(arguments[1]));
    var stores = new ArrayList<RocksDB>();
    for (int i = 0; i < STORES; i++) stores.add(RocksDB.open(createOptions(layout), arguments[2] + "/" + i));
    var records = RocksDB.open(createOptions("lazy").setCompactionStyle(CompactionStyle.LEVEL).setCompressionType(CompressionType.NO_COMPRESSION), arguments[2] + "/records");
    var threads = ManagementFactory.getThreadMXBean();
    var random = new Random(1);
    var writeOptions = new WriteOptions().setDisableWAL(true);
    var index = new TreeMap<Integer, ByteArrayOutputStream>();
    long writeNanos = 0, rawBytes = 0;
    long[] lastTimes = new long[DEVICES];
    for (int day = 0; day < DAYS; day++) {
      var events = new ArrayList<Event>();
      for (int device = 0; device < DEVICES; device++) {
        long time = 1_799_000_000_000_000L + day * 86_400_000_000L + device * 2_000_000L + random.nextInt(1_000_000);
        var record = new ByteArrayOutputStream();
        for (int member = device * MEMBERS_PER_SYNC; member < (device + 1) * MEMBERS_PER_SYNC; member++) {
          MemberEvent event = retime(templates.get(member % templates.size()), time, lastTimes[device], random);
          rawBytes += event.getSerializedSize();
          event.writeDelimitedTo(record);
          events.add(new Event(Keys.encode(formatId(member), time), event.toByteArray(), member));
          if (perSync) index.computeIfAbsent(member, _ -> new ByteArrayOutputStream()).write(Keys.encode(time));
        }
        lastTimes[device] = time;
        if (perSync) {
          writeNanos -= threads.getCurrentThreadCpuTime();
          records.put(writeOptions, Keys.encode(time), Zstd.compress(record.toByteArray(), 1));
          writeNanos += threads.getCurrentThreadCpuTime();
        }
      }
      boolean flushes = (day + 1) % DAYS_PER_FLUSH == 0;
      if (perSync) {
        events.clear();
        if (flushes) {
          index.forEach((member, times) -> events.add(new Event(Keys.encode(formatId(member), lastTimes[0]), times.toByteArray(), member)));
          index.clear();
        }
      }
      events.sort((a, b) -> Arrays.compareUnsigned(a.key, b.key));
      writeNanos -= threads.getCurrentThreadCpuTime();
      for (int i = 0; i < STORES; i++) {
        try (var batch = new WriteBatch()) {
          for (Event event : events) if (event.member % STORES == i) batch.put(event.key, event.value);
          stores.get(i).write(writeOptions, batch);
        }
        if (flushes) stores.get(i).flush(new FlushOptions());
      }
      if (flushes) records.flush(new FlushOptions());
      writeNanos += threads.getCurrentThreadCpuTime();
      for (RocksDB store : stores) while (store.getLongProperty("rocksdb.num-running-compactions") > 0) Thread.sleep(20);
    }
    double syncCount = DEVICES * DAYS;
    long bytes = records.getLongProperty("rocksdb.live-sst-files-size"), runCount = 0;
    for (RocksDB store : stores) {
      bytes += store.getLongProperty("rocksdb.live-sst-files-size");
      runCount += store.getLiveFilesMetaData().stream().map(f -> f.level() == 0 ? f.fileName() : "" + f.level()).distinct().count();
    }
    double[] readMicros = new double[2];
    for (int pass = 0; pass < 2; pass++) {
      int readCount = pass == 0 ? 20_000 : 500;
      long start = threads.getCurrentThreadCpuTime();
      for (int i = 0; i < readCount; i++) {
        int member = random.nextInt(DEVICES * MEMBERS_PER_SYNC);
        byte[] prefix = Keys.encode(formatId(member));
        try (var lower = new org.rocksdb.Slice(prefix); var upper = new org.rocksdb.Slice(Keys.getPrefixEnd(prefix));
            var options = new ReadOptions().setFillCache(false).setIterateLowerBound(lower).setIterateUpperBound(upper);
            var rows = stores.get(member % STORES).newIterator(options)) {
          for (rows.seekToLast(); rows.isValid(); rows.prev()) {
            byte[] value = rows.value();
            for (int offset = 0; perSync && offset < (pass == 0 ? 8 : value.length); offset += 8) {
              byte[] frame = records.get(Arrays.copyOfRange(value, offset, offset + 8));
              Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame));
            }
            if (pass == 0) break;
          }
        }
      }
      readMicros[pass] = (threads.getCurrentThreadCpuTime() - start) / 1e3 / readCount;
    }
    System.out.printf("%s: us/sync write %.0f flush %.0f compaction %.0f; KB/sync %.1f (raw %.1f); runs %d; latest %.0f us; history %.0f us%n",
        layout, writeNanos / 1e3 / syncCount, sumThreadMicros("rocksdb:high") / syncCount, sumThreadMicros("rocksdb:low") / syncCount,
        bytes / 1e3 / syncCount, rawBytes / 1e3 / syncCount, runCount / STORES, readMicros[0], readMicros[1]);
  }

  static String formatId(int member) { return "m-" + (member * 7919L % 2_400_000); }

  static Options createOptions(String layout) {
    var table = new BlockBasedTableConfig().setBlockSize(layout.contains("16k") ? 16 << 10 : 4 << 10).setFilterPolicy(new BloomFilter(10));
    var options = new Options().setCreateIfMissing(true).setTableFormatConfig(table).setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompressionType(CompressionType.LZ4_COMPRESSION).setAllowConcurrentMemtableWrite(false)
        .setLevel0SlowdownWritesTrigger(32).setLevel0StopWritesTrigger(64).setLevel0FileNumCompactionTrigger(4);
    var universal = new CompactionOptionsUniversal().setMaxSizeAmplificationPercent(100);
    if (layout.startsWith("lazy")) {
      options.setLevel0FileNumCompactionTrigger(layout.contains("16runs") ? 16 : 10);
      universal.setMaxSizeAmplificationPercent(100_000).setMinMergeWidth(4).setSizeRatio(20);
    } else if (layout.equals("released")) {
      options.setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setBottommostCompressionOptions(new CompressionOptions().setLevel(1).setMaxDictBytes(16 << 10).setZStdMaxTrainBytes(512 << 10).setEnabled(true));
    }
    return options.setCompactionOptionsUniversal(universal);
  }

  static MemberEvent retime(MemberEvent template, long time, long previousTime, Random random) throws Exception {
    var event = template.toBuilder().setSystemTime(time);
    if (event.hasIssuedPackage()) event.getIssuedPackageBuilder().setPackageId("%014x-7".formatted(time));
    String cited = "%014x-7".formatted(previousTime);
    int index = 0;
    for (var citation : event.getActionsBuilder().getCitationsBuilderList()) {
      citation.setPackageId(cited).setLastOccurredAt(time - random.nextInt(1 << 30));
      if (index < event.getState().getRecommendationsCount()) {
        event.getStateBuilder().getRecommendationsBuilder(index++).getDecisionBuilder().setSystemTime(time).setOccurredAt(citation.getLastOccurredAt()).setKindValue(1 + random.nextInt(3));
      }
    }
    var columns = ActionColumns.parseFrom(event.getActions().getColumns()).toBuilder();
    for (int i = 0; i < columns.getKindsCount(); i++) {
      columns.setOccurredAtDeltas(i, random.nextInt(1 << 26)).setKindsValue(i, 1 + random.nextInt(3)).setCitationIndexes(i, random.nextInt(3));
    }
    event.getActionsBuilder().setColumns(columns.build().toByteString());
    return event.build();
  }

  static List<MemberEvent> readTemplates(Path stores) throws Exception {
    var byMember = new TreeMap<String, MemberEvent>();
    for (int partition = 0; partition < 16; partition++) {
      try (var store = RocksDB.openReadOnly(stores.resolve("partition-" + partition).toString()); var rows = store.newIterator()) {
        for (rows.seek(new byte[] {3}); rows.isValid() && rows.key()[0] == 3; rows.next()) {
          MemberEvent event = MemberEvent.parseFrom(rows.value());
          if (event.hasActions()) byMember.put(new String(rows.key(), 0, rows.key().length - 8), event);
        }
      }
    }
    return List.copyOf(byMember.values());
  }

  static double sumThreadMicros(String name) throws IOException {
    double micros = 0;
    for (Path task : Files.list(Path.of("/proc/self/task")).toList()) {
      if (Files.readString(task.resolve("comm")).startsWith(name)) micros += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]) / 1e3;
    }
    return micros;
  }
}
