package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.patient.matching.MemberQuery;
import com.cireda.ledger.engine.patient.matching.PersonName;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Member;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Members by name and birth date. The index only grows, so a reader checks each member as of its
 * own system time.
 */
public final class MemberIndex {
  private static final int MAX_MEMBERS_PER_KEY = 256;
  private static final int MAX_NAMESAKE_COUNT = 32;
  private static final byte[] NO_VALUE = new byte[0];
  private static final ScanLimit SCAN_LIMIT = ScanLimit.ofRows(64);

  /** A member that has had {@code indexKey}, as {@link MemberQuery#listIndexKeys} returns it. */
  public record Posting(String indexKey, String memberId) {}

  private final KeyValueReader reader;
  private final Directory directory;

  MemberIndex(KeyValueReader reader, Directory directory) {
    this.reader = reader;
    this.directory = directory;
  }

  /** Lists the members that had one of {@code indexKeys} at {@code asOf}, up to a limit per key. */
  public Collection<Member> listMembers(Collection<String> indexKeys, long asOf) {
    var members = new LinkedHashMap<String, Member>();
    for (String indexKey : indexKeys) {
      byte[] prefix = Keys.encode(indexKey);
      int memberCount = 0;
      for (Posting posting : scanRange(prefix, Keys.getPrefixEnd(prefix))) {
        Member member =
            members.containsKey(posting.memberId)
                ? null
                : directory.readMember(posting.memberId, asOf);
        if (member != null && MemberQuery.listIndexKeys(member).contains(indexKey)) {
          members.put(posting.memberId, member);
          if (++memberCount == MAX_MEMBERS_PER_KEY) {
            break;
          }
        }
      }
    }
    return members.values();
  }

  /**
   * Iterates over the postings whose key starts with {@code prefix}, in order after {@code last}.
   */
  public Iterable<Posting> scanPostings(String prefix, Posting last) {
    byte[] terminated = Keys.encode(prefix);
    byte[] start = Arrays.copyOf(terminated, terminated.length - 1);
    byte[] after = Keys.getSuccessor(Keys.encode(last.indexKey, last.memberId));
    return scanRange(
        Arrays.compareUnsigned(start, after) > 0 ? start : after, Keys.getPrefixEnd(start));
  }

  /** Lists, in order, the words of members' names that start with {@code prefix}. */
  public List<String> listWords(String prefix) {
    var words = new ArrayList<String>();
    String keyPrefix = BlockingKeys.formatNamePrefix(prefix);
    for (var last = new Posting("", ""); ; ) {
      Posting next = Iterables.getFirst(scanPostings(keyPrefix, last), null);
      if (next == null) {
        return words;
      }
      String key = next.indexKey.substring(0, next.indexKey.indexOf(' '));
      words.add(prefix + key.substring(keyPrefix.length()));
      // This follows every key of the word, and precedes those of longer words.
      last = new Posting(key + '!', "");
    }
  }

  /** Streams a few of the names that have {@code word}, other than those of {@code exceptIds}. */
  public Stream<PersonName> streamNames(String word, List<String> exceptIds, long asOf) {
    return Streams.stream(scanPostings(BlockingKeys.formatWordPrefix(word), new Posting("", "")))
        .filter(posting -> !exceptIds.contains(posting.memberId))
        .limit(MAX_NAMESAKE_COUNT)
        .flatMap(posting -> Stream.ofNullable(directory.readMember(posting.memberId, asOf)))
        .map(member -> PersonName.parse(member.getDemographics().getName()));
  }

  private Iterable<Posting> scanRange(byte[] from, byte[] to) {
    var scan = new Read.Scan(0, Table.MEMBER_INDEX, from, to, SCAN_LIMIT, false);
    return Iterables.transform(
        RowScanner.scanRows(scan, read -> read.execute(reader)), MemberIndex::decodePosting);
  }

  private static Posting decodePosting(Row row) {
    String key = Keys.decodeId(row.key());
    int separator = key.indexOf('\0');
    return new Posting(key.substring(0, separator), key.substring(separator + 1));
  }

  void addMember(Member member, KeyValueWriter writer) {
    List<String> indexKeys = MemberQuery.listIndexKeys(member);
    for (String indexKey : indexKeys) {
      writer.put(Table.MEMBER_INDEX, Keys.encode(indexKey, member.getMemberId()), NO_VALUE);
    }
  }
}
