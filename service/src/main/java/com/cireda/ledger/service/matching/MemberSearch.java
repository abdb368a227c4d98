package com.cireda.ledger.service.matching;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.MemberIndex.Posting;
import com.cireda.ledger.engine.patient.matching.MemberQuery;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.model.IndexBuild;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Reads one page of a search. The cursor is the id of the last member that was examined. */
final class MemberSearch {
  /** Bounds one request's work when the query rejects most members; the page is then short. */
  private static final int MAX_EXAMINED_COUNT = 4000;

  /** Where the index lists a member for this query: the first of its keys in the first range. */
  private record Position(int prefixIndex, Posting posting) {}

  private final Snapshot snapshot;
  private final Directory directory;
  private final MemberQuery query;
  private final String idPrefix;
  private final PageRequest page;
  private final List<String> keyPrefixes;
  private final List<Member> members = new ArrayList<>();
  private int examinedCount;
  private long byteCount;

  MemberSearch(Snapshot snapshot, MemberQuery requested, String idPrefix, PageRequest page) {
    this.snapshot = snapshot;
    // From then on, the members of earlier releases have their plain names too.
    query =
        snapshot
                .catalog()
                .getIndexBuilds()
                .isComplete(IndexBuild.Index.EARLIER_MEMBERS, snapshot.asOf())
            ? requested.toPlainQuery()
            : requested;
    this.idPrefix = idPrefix;
    this.page = page;
    directory = snapshot.catalog().getDirectory();
    keyPrefixes =
        !snapshot.getEnvironment().isEnabled(EngineFeature.PLAIN_NAMES)
            ? query.listKeyPrefixes()
            : query.listKeyPrefixes(snapshot.catalog().getMatchIndexes().getMembers()::listWords);
  }

  Page<Member> readPage() {
    if (keyPrefixes.isEmpty()) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST,
          "a search needs a full birthDate, or a name with a word of at least two letters");
    }
    return snapshot.catalog().getIndexBuilds().isComplete(IndexBuild.Index.MEMBERS, snapshot.asOf())
        ? readIndex()
        : scanMembers();
  }

  private Page<Member> readIndex() {
    Position last =
        page.cursor().isEmpty()
            ? new Position(0, new Posting("", ""))
            : Optional.ofNullable(directory.readMember(page.cursor(), snapshot.asOf()))
                .flatMap(this::findPosition)
                .orElseThrow(PageRequest::createCursorError);
    var examinedIds = new HashSet<String>();
    for (int index = last.prefixIndex; index < keyPrefixes.size(); index++) {
      Iterator<Posting> postings =
          snapshot
              .catalog()
              .getMatchIndexes()
              .getMembers()
              .scanPostings(
                  keyPrefixes.get(index),
                  index == last.prefixIndex ? last.posting : new Posting("", ""))
              .iterator();
      while (postings.hasNext()) {
        var position = new Position(index, postings.next());
        String memberId = position.posting.memberId();
        Member member =
            examinedIds.contains(memberId) ? null : directory.readMember(memberId, snapshot.asOf());
        if (member != null && findPosition(member).equals(Optional.of(position))) {
          examinedIds.add(memberId);
          if (examineMember(member)) {
            return new Page<>(snapshot.asOf(), members, memberId);
          }
        }
      }
    }
    return new Page<>(snapshot.asOf(), members, null);
  }

  private Optional<Position> findPosition(Member member) {
    List<String> indexKeys = MemberQuery.listIndexKeys(member);
    for (int index = 0; index < keyPrefixes.size(); index++) {
      String prefix = keyPrefixes.get(index);
      Optional<String> firstKey =
          indexKeys.stream()
              .filter(key -> key.startsWith(prefix))
              .min(Comparator.comparing(Keys::encode, Arrays::compareUnsigned));
      if (firstKey.isPresent()) {
        return Optional.of(new Position(index, new Posting(firstKey.get(), member.getMemberId())));
      }
    }
    return Optional.empty();
  }

  private Page<Member> scanMembers() {
    String cursor = page.cursor();
    while (true) {
      List<Member> scanned =
          directory.listMembers(idPrefix, cursor, snapshot.asOf(), MAX_EXAMINED_COUNT);
      if (scanned.isEmpty()) {
        return new Page<>(snapshot.asOf(), members, null);
      }
      for (Member member : scanned) {
        cursor = member.getMemberId();
        if (examineMember(member)) {
          return new Page<>(snapshot.asOf(), members, cursor);
        }
      }
    }
  }

  /** Returns whether the page ends with {@code member}. */
  private boolean examineMember(Member member) {
    if (member.getMemberId().startsWith(idPrefix) && query.matchesMember(member)) {
      members.add(member);
      byteCount += member.getSerializedSize();
    }
    return ++examinedCount == MAX_EXAMINED_COUNT
        || ScanLimit.ofPage(page.limit()).isReachedBy(members.size(), byteCount);
  }
}
