package com.cireda.ledger.engine.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe cache that packs keys and values into a few large arrays. The garbage collector
 * neither copies nor traces its entries, whereas caches of parsed messages caused pauses of over
 * 100 ms (journal/sync-path.md).
 *
 * <p>Each stripe fills one generation and then drops the one before it. Generations start small and
 * grow, so an idle cache takes little memory. A much smaller one is copied instead of dropped.
 */
public final class ByteCache {
  private static final int FIRST_GENERATION_BYTES = 4096;
  private static final int BYTES_PER_SLOT = 64;
  private static final int LENGTH_OFFSET = Short.BYTES;
  private static final int CAPACITY_OFFSET = LENGTH_OFFSET + Integer.BYTES;
  private static final int HEADER_BYTES = CAPACITY_OFFSET + Integer.BYTES;
  private static final int NO_VALUE = -1;

  /** A large array takes whole regions of the heap, which typically have at most this size. */
  private static final int REGION_BYTES = 4 << 20;

  private static final int ARRAY_HEADER_BYTES = 64;

  private final Stripe[] stripes;

  public ByteCache(long maxBytes, int stripeCount) {
    int share = Math.clamp(maxBytes / stripeCount / 2, FIRST_GENERATION_BYTES, 1 << 30);
    int maxGenerationBytes =
        share < REGION_BYTES ? share : share / REGION_BYTES * REGION_BYTES - ARRAY_HEADER_BYTES;
    stripes = new Stripe[stripeCount];
    Arrays.setAll(stripes, _ -> new Stripe(maxGenerationBytes));
  }

  /** Returns the last value put, or null. With {@code retain}, a hit delays its eviction. */
  public byte @Nullable [] get(byte[] key, boolean retain) {
    long hash = computeHash(key);
    return getStripe(hash).get((int) (hash >>> 32), key, retain);
  }

  /**
   * Passes each item that has a value to {@code consumer}, up to {@code maxBytes} of values, and
   * retains that value.
   */
  public <T> void getAll(
      List<T> items,
      Function<T, byte[]> keyEncoder,
      long maxBytes,
      BiConsumer<T, byte[]> consumer) {
    var keys = new ArrayList<byte[]>(items.size());
    for (T item : items) {
      keys.add(keyEncoder.apply(item));
    }
    prefetchKeys(keys);
    long byteCount = 0;
    for (int index = 0; index < keys.size(); index++) {
      byte[] value = get(keys.get(index), true);
      if (value != null) {
        byteCount += value.length;
        if (byteCount > maxBytes) {
          return;
        }
        consumer.accept(items.get(index), value);
      }
    }
  }

  public void prefetchKeys(Collection<byte[]> keys) {
    var prefetch = new Prefetch();
    for (byte[] key : keys) {
      prefetch.addKey(this, key);
    }
    prefetch.loadEntries();
  }

  /** {@code key} must be shorter than 2 KiB. A value that does not fit only hides the old one. */
  public void put(byte[] key, byte[] value) {
    put(key, ByteSpan.of(value));
  }

  public void put(byte[] key, ByteSpan value) {
    long hash = computeHash(key);
    getStripe(hash).put((int) (hash >>> 32), key, value);
  }

  /** Does nothing if {@code key} has no value. */
  public void replaceFirstByte(byte[] key, byte replacement) {
    long hash = computeHash(key);
    getStripe(hash).replaceFirstByte((int) (hash >>> 32), key, replacement);
  }

  private Stripe getStripe(long hash) {
    return stripes[Math.floorMod((int) (hash >>> 16), stripes.length)];
  }

  private static long computeHash(byte[] key) {
    // Another multiplier than that of Keys.getPartition, whose keys share their high bits.
    return ByteSpan.of(key).hashCode() * 0xC2B2AE3D27D4EB4FL;
  }

  /**
   * Loads entries into the CPU's cache ahead of their lookups. A lookup waits for memory twice in a
   * row, about 200 ns each, whereas these loads overlap. They take no lock, since nothing depends
   * on their values. For one thread.
   */
  public static final class Prefetch {
    private static final int MAX_KEY_COUNT = 64;
    private static final int LINE_BYTES = 64;
    private static final int LINE_COUNT = 5;

    private final Generation[] generations = new Generation[MAX_KEY_COUNT];
    private final int[] positions = new int[MAX_KEY_COUNT];
    private int keyCount;

    public void addKey(ByteCache cache, byte[] key) {
      if (keyCount == MAX_KEY_COUNT) {
        loadEntries();
      }
      long hash = computeHash(key);
      generations[keyCount] = cache.getStripe(hash).current;
      positions[keyCount++] = (int) (hash >>> 32);
    }

    public void loadEntries() {
      for (int index = 0; index < keyCount; index++) {
        Generation generation = generations[index];
        positions[index] = generation.offsets[generation.getFirstSlot(positions[index])];
      }
      for (int index = 0; index < keyCount; index++) {
        byte[] data = generations[index].data.array();
        int sum = 0;
        for (int line = 0; line < LINE_COUNT; line++) {
          sum += data[Math.min(positions[index] + line * LINE_BYTES, data.length - 1)];
        }
        // Stored so that the compiler keeps the loads.
        positions[index] = sum;
      }
      // A reused instance must not retain a dropped generation.
      Arrays.fill(generations, 0, keyCount, null);
      keyCount = 0;
    }
  }

  private static final class Stripe {
    private final int maxGenerationBytes;
    private Generation current = new Generation(FIRST_GENERATION_BYTES);
    private Generation previous = new Generation(BYTES_PER_SLOT);

    Stripe(int maxGenerationBytes) {
      this.maxGenerationBytes = maxGenerationBytes;
    }

    synchronized byte @Nullable [] get(int hash, byte[] key, boolean retain) {
      int offset = current.find(hash, key);
      if (offset != 0) {
        return current.readValue(offset);
      }
      offset = previous.find(hash, key);
      byte[] value = offset == 0 ? null : previous.readValue(offset);
      if (value != null && retain) {
        put(hash, key, ByteSpan.of(value));
      }
      return value;
    }

    synchronized void replaceFirstByte(int hash, byte[] key, byte replacement) {
      if (!current.replaceFirstByte(hash, key, replacement)) {
        var _ = previous.replaceFirstByte(hash, key, replacement);
      }
    }

    synchronized void put(int hash, byte[] key, ByteSpan value) {
      if (!current.add(hash, key, value)) {
        int byteCount = (int) Math.min(8L * current.data.capacity(), maxGenerationBytes);
        Generation next =
            previous.data.capacity() == byteCount ? previous.clear() : new Generation(byteCount);
        if (previous.data.capacity() <= byteCount / 4) {
          previous.copyEntries(next, current);
        }
        previous = current;
        current = next;
        if (!current.add(hash, key, value)) {
          current.add(hash, key, null);
        }
      }
    }
  }

  /**
   * Entries (key length, value length, value capacity, key, value) and an open-addressing index of
   * offsets.
   */
  private static final class Generation {
    private final ByteBuffer data;
    private final int[] offsets;
    private int keyCount;

    Generation(int byteCount) {
      // Offset zero marks an empty slot.
      data = ByteBuffer.allocate(byteCount).position(1);
      offsets = new int[byteCount / BYTES_PER_SLOT];
    }

    Generation clear() {
      data.position(1);
      Arrays.fill(offsets, 0);
      keyCount = 0;
      return this;
    }

    /** Adds to {@code target} the entries whose keys {@code newer} lacks. */
    void copyEntries(Generation target, Generation newer) {
      for (int offset : offsets) {
        byte[] value = offset == 0 ? null : readValue(offset);
        if (value != null) {
          int start = offset + HEADER_BYTES;
          byte[] key = Arrays.copyOfRange(data.array(), start, start + data.getShort(offset));
          int hash = (int) (computeHash(key) >>> 32);
          if (newer.find(hash, key) == 0) {
            target.add(hash, key, ByteSpan.of(value));
          }
        }
      }
    }

    int find(int hash, byte[] key) {
      return offsets[findSlot(hash, key)];
    }

    byte @Nullable [] readValue(int offset) {
      int start = offset + HEADER_BYTES + data.getShort(offset);
      int length = data.getInt(offset + LENGTH_OFFSET);
      return length == NO_VALUE ? null : Arrays.copyOfRange(data.array(), start, start + length);
    }

    /** Returns whether this generation has {@code key}. */
    boolean replaceFirstByte(int hash, byte[] key, byte replacement) {
      int offset = find(hash, key);
      if (offset != 0 && data.getInt(offset + LENGTH_OFFSET) > 0) {
        data.put(offset + HEADER_BYTES + key.length, replacement);
      }
      return offset != 0;
    }

    /** Overwrites in place where it can, so that a busy key evicts no others. */
    boolean add(int hash, byte[] key, @Nullable ByteSpan value) {
      int length = value == null ? 0 : value.getLength();
      int slot = findSlot(hash, key);
      int offset = offsets[slot];
      if (offset == 0 || data.getInt(offset + CAPACITY_OFFSET) < length) {
        // A value that has grown once will probably grow again.
        int capacity = offset == 0 ? length : length + length / 8;
        if (HEADER_BYTES + (long) key.length + capacity > data.remaining()
            || 2 * keyCount >= offsets.length) {
          return false;
        }
        keyCount += offset == 0 ? 1 : 0;
        offset = data.position();
        offsets[slot] = offset;
        data.putShort((short) key.length).putInt(0).putInt(capacity).put(key);
        data.position(data.position() + capacity);
      }
      data.putInt(offset + LENGTH_OFFSET, value == null ? NO_VALUE : length);
      if (value != null) {
        data.put(offset + HEADER_BYTES + key.length, value.data(), value.start(), length);
      }
      return true;
    }

    int getFirstSlot(int hash) {
      return (int) ((Integer.toUnsignedLong(hash) * offsets.length) >>> 32);
    }

    private int findSlot(int hash, byte[] key) {
      int slot = getFirstSlot(hash);
      while (offsets[slot] != 0 && !hasKey(offsets[slot], key)) {
        slot = slot + 1 == offsets.length ? 0 : slot + 1;
      }
      return slot;
    }

    private boolean hasKey(int offset, byte[] key) {
      int start = offset + HEADER_BYTES;
      return Arrays.equals(data.array(), start, start + data.getShort(offset), key, 0, key.length);
    }
  }
}
