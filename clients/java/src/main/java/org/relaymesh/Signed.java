package org.relaymesh;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;

/** Bytes as the banks hash and sign them. docs/contributors/storage.md has the formats. */
final class Signed {
  /** What X.509 puts before the 32 bytes of an Ed25519 key. */
  private static final String KEY_PREFIX = "302a300506032b6570032100";

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  Signed raw(byte[] more) {
    bytes.writeBytes(more);
    return this;
  }

  Signed varint(long value) {
    for (; value >>> 7 != 0; value >>>= 7) bytes.write((int) value | 0x80);
    bytes.write((int) value);
    return this;
  }

  Signed text(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    return varint(encoded.length).raw(encoded);
  }

  byte[] bytes() {
    return bytes.toByteArray();
  }

  byte[] hash() {
    return Encoding.sha256().digest(bytes());
  }

  boolean isSignedBy(String key, byte[] signature) {
    try {
      Signature check = Signature.getInstance("Ed25519");
      var spec = new X509EncodedKeySpec(Encoding.HEX.parseHex(KEY_PREFIX + key));
      check.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(spec));
      check.update(bytes());
      return check.verify(signature);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  static long readVarint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      byte next = in.get();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) return value;
    }
    throw new IllegalArgumentException("a number is too long");
  }

  /** A varint length, and so many bytes. */
  static ByteBuffer readBlob(ByteBuffer in) {
    long length = readVarint(in);
    if (length > in.remaining()) throw new IllegalArgumentException("a detail is cut short");
    ByteBuffer blob = in.slice(in.position(), (int) length);
    in.position(in.position() + (int) length);
    return blob;
  }

  static String readText(ByteBuffer in) {
    return UTF_8.decode(readBlob(in)).toString();
  }
}
