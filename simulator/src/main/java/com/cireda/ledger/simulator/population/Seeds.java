package com.cireda.ledger.simulator.population;

import java.util.HexFormat;
import java.util.SplittableRandom;

/** Derives independent random streams and record ids from a seed and an index. */
public final class Seeds {
  private static final long MASK_48_BITS = (1L << 48) - 1;

  private Seeds() {}

  public static SplittableRandom createRandom(long seed, String stream, long index) {
    long streamSeed = new SplittableRandom(seed * 31 + stream.hashCode()).nextLong();
    return new SplittableRandom(new SplittableRandom(streamSeed + index).nextLong());
  }

  /**
   * Maps a 48-bit number to a record id. The mapping is a bijection, so ids never collide, and it
   * mixes the bits, so ids compress no better than real ones.
   */
  static String formatRecordId(String prefix, long number) {
    long mixed = number * 0x9E3779B97F4BL & MASK_48_BITS;
    mixed = (mixed ^ mixed >>> 24) * 0xBF58476D1CE5L & MASK_48_BITS;
    return prefix + HexFormat.of().toHexDigits(mixed ^ mixed >>> 24, 12);
  }
}
