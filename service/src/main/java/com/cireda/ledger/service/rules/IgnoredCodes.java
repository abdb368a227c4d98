package com.cireda.ledger.service.rules;

import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.view.CodeReport;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Limits an ignored code to what the steward saw: a test's number may also be a drug's. */
final class IgnoredCodes {
  private IgnoredCodes() {}

  /**
   * Gives each ignored code of {@code sentMap} without a type those under which {@code activeMap}
   * ignores it, or else those under which it is reported. A code with neither covers every type.
   */
  static CodeMap addFactTypes(CodeMap sentMap, CodeMap activeMap, Supplier<CodeReport> report) {
    if (sentMap.getMappingsList().stream().noneMatch(IgnoredCodes::needsType)) {
      return sentMap;
    }
    SetMultimap<Code, Fact.Type> ignoredTypes = LinkedHashMultimap.create();
    activeMap.getMappingsList().stream()
        .filter(mapping -> mapping.getTargetCode().isEmpty())
        .map(LocalCodes.Key::of)
        .forEach(key -> ignoredTypes.put(key.code(), key.domain()));
    SetMultimap<Code, Fact.Type> reportedTypes = LinkedHashMultimap.create();
    report.get().items().stream()
        .map(item ->
            LocalCodes.Key.of(item.coding().getSystem(), item.coding().getCode(), item.type()))
        .forEach(key -> reportedTypes.put(key.code(), key.domain()));
    Set<LocalCodes.Key> sentKeys =
        sentMap.getMappingsList().stream().map(LocalCodes.Key::of).collect(Collectors.toSet());

    var typedMap = CodeMap.newBuilder();
    for (CodeMap.Mapping mapping : sentMap.getMappingsList()) {
      Code code = LocalCodes.Key.of(mapping).code();
      Set<Fact.Type> types =
          (ignoredTypes.containsKey(code) ? ignoredTypes : reportedTypes).get(code);
      if (!needsType(mapping) || types.isEmpty() || types.contains(Fact.Type.TYPE_UNSPECIFIED)) {
        typedMap.addMappings(mapping);
      } else {
        types.stream()
            .filter(type -> !sentKeys.contains(new LocalCodes.Key(code, type)))
            .forEach(type -> typedMap.addMappings(mapping.toBuilder().setFactType(type)));
      }
    }
    return typedMap.build();
  }

  private static boolean needsType(CodeMap.Mapping mapping) {
    return mapping.getTargetCode().isEmpty() && mapping.getFactType() == Fact.Type.TYPE_UNSPECIFIED;
  }
}
