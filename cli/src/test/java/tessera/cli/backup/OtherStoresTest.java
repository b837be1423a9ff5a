package tessera.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cli.backup.FakeS3.Answer;
import tessera.cli.backup.FakeS3.Request;

/** Backups in stores that behave as their makers, policies and lifecycle rules have them. */
@Timeout(300)
class OtherStoresTest {
  @AutoClose private final FakeS3 store = new FakeS3();
  private final BackupRepository repository = new BackupRepository(store.storage());
  private final FakeNode node = new FakeNode();

  OtherStoresTest() throws IOException {}

  @Test
  void anArchivedFileIsCopiedAnew() throws IOException {
    takeAndArchive("segment-");

    assertSound(node.take(repository, 1, 11, 6, "kettle", 1));
  }

  @Test
  void anArchivedDescriptionIsNamedAfterASoundBackup() throws IOException {
    takeAndArchive("");

    assertThatIOException()
        .isThrownBy(() -> node.take(repository, 1, 11, 6, "kettle", 1))
        .withMessageContainingAll("snapshot 6 is sound", "has archived [backup-5.json]");
  }

  @Test
  void cephsTagsHaveNoQuotationMarks() throws IOException {
    answer(
        request -> request.is("PUT", "") && request.headers().containsKey("If-Match"),
        request -> {
          request.headers().set("If-Match", '"' + request.headers().getFirst("If-Match") + '"');
          return store.apply(request);
        });

    node.take(repository, 1, 10, 5, "kettle", 1);
    assertSound(node.take(new BackupRepository(store.storage()), 1, 11, 6, "lamp", 1));
  }

  @Test
  void aStoreThatIgnoresIfMatchIsRefused() {
    answer(request -> request.headers().remove("If-Match") != null, store::apply);

    assertThatIOException()
        .isThrownBy(() -> node.take(repository, 1, 10, 5, "kettle", 1))
        .withMessageContaining("ignores If-Match");
  }

  @Test
  void aKeyNeedNotListUploads() throws IOException {
    answer(request -> hasParameter(request, "uploads"), _ -> Answer.error(403, "AccessDenied"));

    assertSound(node.take(repository, 1, 10, 5, "kettle", 1));
  }

  @Test
  void anUploadMayBeGoneWhenItIsAborted() throws IOException {
    String file =
        node.take(repository, 1, 10, 5, "kettle", 1).files().getFirst().nameInRepository();
    String upload = "<Upload><Key>shop/" + file + "</Key><UploadId>1</UploadId></Upload>";
    answer(
        request -> hasParameter(request, "upload"),
        request ->
            request.is("DELETE", "")
                ? Answer.error(404, "NoSuchUpload")
                : Answer.of(
                    200,
                    "<ListMultipartUploadsResult>" + upload + "</ListMultipartUploadsResult>"));

    assertSound(node.take(repository, 1, 11, 6, "kettle", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnknownUploadCountsOnlyIfItsObjectIsThere(boolean wasCompleted) throws IOException {
    var start = new AtomicReference<Request>();
    SortedMap<Integer, byte[]> parts = new ConcurrentSkipListMap<>();
    answer(
        request -> !request.name().isEmpty() && hasParameter(request, "upload"),
        request -> {
          if (request.is("PUT", "")) {
            String number = request.uri().getQuery().replaceAll(".*partNumber=(\\d+).*", "$1");
            parts.put(Integer.valueOf(number), request.body());
            return new Answer(200, Map.of("ETag", List.of(number)), new byte[0]);
          } else if (start.compareAndSet(null, request)) {
            return Answer.of(
                200,
                "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
          } else if (wasCompleted) {
            var whole = new ByteArrayOutputStream();
            parts.values().forEach(whole::writeBytes);
            store.apply(
                new Request(
                    "PUT",
                    request.name(),
                    request.uri(),
                    start.get().headers(),
                    whole.toByteArray()));
          }
          return Answer.error(404, "NoSuchUpload");
        });
    String large = "kettle".repeat(1_500_000);

    if (wasCompleted) {
      assertSound(node.take(repository, 1, 10, 5, large, 1));
    } else {
      assertThatIOException().isThrownBy(() -> node.take(repository, 1, 10, 5, large, 1));
    }
    assertThat(parts).hasSize(2);
  }

  @Test
  void aPolicyMayDemandEncryption() throws IOException {
    answer(OtherStoresTest::isPlainPut, _ -> Answer.error(403, "AccessDenied"));

    assertSound(node.take(repository, 1, 10, 5, "kettle", 1));
  }

  @Test
  void theBucketsOwnKeyIsNotPassedOver() {
    String denial = "<Code>AccessDenied</Code><Message>no right to kms:GenerateDataKey</Message>";
    answer(OtherStoresTest::isPlainPut, _ -> Answer.of(403, "<Error>" + denial + "</Error>"));

    assertThatIOException().isThrownBy(() -> node.take(repository, 1, 10, 5, "kettle", 1));
    assertThat(store.objects).isEmpty();
  }

  /** The SDK looks these up by name for a profile with single sign-on. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sso.auth.SsoProfileCredentialsProviderFactory",
        "ssooidc.SsoOidcProfileTokenProviderFactory"
      })
  void singleSignOnHasItsModules(String name) {
    assertThatNoException()
        .isThrownBy(() -> Class.forName("software.amazon.awssdk.services." + name));
  }

  private void takeAndArchive(String partOfName) throws IOException {
    node.take(repository, 1, 10, 5, "kettle", 1);
    Set<Answer> cold = new HashSet<>(store.objects.values());
    answer(
        request ->
            request.is("GET", partOfName) && cold.contains(store.objects.get(request.name())),
        _ -> Answer.error(403, "InvalidObjectState"));
  }

  private static boolean isPlainPut(Request request) {
    return request.is("PUT", "") && !request.headers().containsKey("x-amz-server-side-encryption");
  }

  private static boolean hasParameter(Request request, String partOfName) {
    return Objects.toString(request.uri().getQuery()).contains(partOfName);
  }

  private void answer(Predicate<Request> which, Function<Request, Answer> instead) {
    store.network = request -> which.test(request) ? instead.apply(request) : store.apply(request);
  }

  private void assertSound(BackupDescription backup) throws IOException {
    assertThat(repository.find(null)).isEqualTo(backup);
    for (BackupDescription.File file : backup.files()) {
      assertThat(repository.isSound(file)).as(file.name()).isTrue();
    }
  }
}
