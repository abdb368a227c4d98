import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.FileTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Transport;
import java.nio.file.Path;
import java.time.InstantSource;
import javax.crypto.spec.SecretKeySpec;

/**
 * A program written for 0.4.0, which ReleasedClientsTest runs on a release's jars. Arguments:
 * the cluster directory, the device id, its token, its storage directory, and "record" or "sync".
 */
final class ReleasedTablet {
  public static void main(String[] arguments) throws Exception {
    ClusterFile cluster = ClusterFile.read(Path.of(arguments[0]));
    try (var transport = new Transport(cluster.toTransportOptions())) {
      var tablet =
          new Tablet(
              new DeviceClient(transport, arguments[1], arguments[2]),
              new FileTabletStorage(Path.of(arguments[3]), new SecretKeySpec(new byte[32], "AES")),
              InstantSource.system());
      Object failure = tablet.sync().failure();
      if (failure != null || tablet.countPendingActions() > 0) {
        throw new IllegalStateException("the sync is incomplete: " + failure);
      }
      MemberPackage shown = tablet.getPackages().getFirst().payload();
      if (arguments[4].equals("record")) {
        tablet.recordDecision(shown, shown.recommendations().getFirst(), Decision.of("accept"));
        var pulse = new Coding("http://loinc.org", "8867-4", "Pulse");
        Finding mistake = Finding.ofVital(pulse, 61, "/min");
        tablet.recordFinding(shown, mistake);
        tablet.retractFinding(shown, mistake);
        tablet.recordFinding(shown, Finding.ofVital(pulse, 72, "/min"));
      }
    }
  }
}
