package com.cireda.ledger.simulator.run;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Describes the load machine, which is also the cluster's unless the cluster is remote. */
public final class Hardware {
  private Hardware() {}

  public static Map<String, Object> describeHardware(CpuLayout cpus) throws IOException {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("cpuModel", readCpuModel().orElse(system.getArch()));
    fields.put("cpuCount", system.getAvailableProcessors());
    fields.put("memoryMiB", system.getTotalMemorySize() >> 20);
    fields.put("loadAverage", system.getSystemLoadAverage());
    fields.put("cpusPerNode", cpus.cpusPerNode());
    fields.put("loadCpus", Objects.requireNonNullElse(cpus.loadCpus(), "any"));
    return fields;
  }

  private static Optional<String> readCpuModel() throws IOException {
    Path file = Path.of("/proc/cpuinfo");
    return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
        .stream()
            .filter(line -> line.startsWith("model name"))
            .map(line -> line.substring(line.indexOf(':') + 1).strip())
            .findFirst();
  }
}
