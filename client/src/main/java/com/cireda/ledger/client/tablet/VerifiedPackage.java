package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.protocol.Wire;
import org.jspecify.annotations.Nullable;

/**
 * A package and the form in which it is stored.
 *
 * @param issued the payload without any renewal
 * @param bundle with this package's entry alone; without entries if {@code jws} is present
 * @param jws what release 0.1.0 stored
 */
record VerifiedPackage(
    MemberPackage issued, Wire.PackageBundle bundle, @Nullable SignedPackage jws) {
  /** {@code manifest} is the verified one of {@code signed}. */
  static VerifiedPackage verifyEntry(
      Wire.PackageBundle signed, Wire.Manifest manifest, Wire.PackageBundle.Entry entry) {
    if (!PackageVerifier.isListed(entry, manifest)) {
      throw new InvalidPackageException("the signature does not match a package");
    }
    return new VerifiedPackage(
        convertEntry(manifest, entry),
        signed.toBuilder().clearEntries().addEntries(entry).build(),
        null);
  }

  boolean matches(Wire.HeldPackage renewed) {
    return jws == null
        && issued.packageId().equals(renewed.getPackageId())
        && CompactCodec.parseMessage(Wire.Package.parser(), bundle.getEntries(0).getPayload())
                .getContentTag()
            == renewed.getContentTag();
  }

  MemberPackage applyRenewal(Wire.Manifest manifest, Wire.Renewal renewal) {
    return convertEntry(manifest, HeldPackages.applyRenewal(bundle.getEntries(0), renewal));
  }

  private static MemberPackage convertEntry(
      Wire.Manifest manifest, Wire.PackageBundle.Entry entry) {
    return Json.MAPPER.convertValue(
        CompactJson.convertPackage(manifest, entry), MemberPackage.class);
  }
}
