package sluice.spark;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/** A Sluice credential: the holder's certificate, the authority's, and the holder's key, in one PEM file. */
final class Credential {
  private static final Pattern SECTION = Pattern.compile("-----BEGIN [A-Z ]+-----([^-]+)-----END");
  private static final char[] NO_PASSWORD = {};

  private final SSLContext context;

  Credential(Path file) {
    try {
      var sections = SECTION.matcher(Files.readString(file)).results();
      List<byte[]> parts = sections.map(section -> Base64.getMimeDecoder().decode(section.group(1))).toList();
      if (parts.size() != 3) {
        throw new IOException("it does not hold two certificates and a key");
      }
      var key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(parts.get(2)));
      KeyStore own = emptyStore();
      own.setKeyEntry("own", key, NO_PASSWORD, new Certificate[] {certificate(parts.get(0))});
      KeyStore trusted = emptyStore();
      trusted.setCertificateEntry("authority", certificate(parts.get(1)));

      var keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(own, NO_PASSWORD);
      var trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    } catch (IOException | GeneralSecurityException failure) {
      throw new IllegalArgumentException(
          "Sluice: cannot use spark.sluice.credential, which every executor must have at " + file, failure);
    }
  }

  /** Speaks TLS on a connection, if the other end is a scheduler of this cluster. Host names do not matter. */
  Socket secure(Socket plain) throws IOException {
    var socket = (SSLSocket) context.getSocketFactory().createSocket(plain, null, plain.getPort(), true);
    socket.startHandshake();
    try {
      var names = ((X509Certificate) socket.getSession().getPeerCertificates()[0]).getSubjectAlternativeNames();
      if (names == null || names.stream().noneMatch(name -> name.get(1).toString().startsWith("sluice:scheduler/"))) {
        throw new SSLPeerUnverifiedException("its credential is not a scheduler's");
      }
    } catch (CertificateParsingException failure) {
      throw new IOException(failure);
    }
    return socket;
  }

  private static Certificate certificate(byte[] der) throws GeneralSecurityException {
    return CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }

  /** JKS, since PKCS 12 spends a long time on guarding a key that never leaves memory. */
  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
