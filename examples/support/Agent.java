// java Agent.java BASE_URL ORDER CASE SEED. It does what agent.py does, with only the JDK.

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.regex.Pattern;

public class Agent {
    static final HttpClient HTTP = HttpClient.newHttpClient();

    static String post(String url, String about, String more) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(url))
                .timeout(Duration.ofSeconds(60))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{" + about + ", " + more + "}"))
                .build();
        var reply = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() >= 300) {
            throw new IOException("HTTP " + reply.statusCode() + ": " + reply.body());
        }
        return reply.body();
    }

    static String field(String name, String json) {
        return Pattern.compile("\"" + name + "\": ?\"?(\\d+)").matcher(json).results().findFirst().orElseThrow().group(1);
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        String base = args[0];
        String about = "\"order\": \"%s\", \"case\": \"%s\"".formatted(args[1], args[2]);
        int seed = Integer.parseInt(args[3]);

        String refund = post(base + "/payments/refunds", about, "\"cents\": " + (1000 + seed % 9 * 500));
        String ticket = post(base + "/desk/tickets", about, "\"title\": \"Damaged parcel, wording " + seed + "\"");
        post(base + "/desk/sandboxes", about, "\"region\": \"eu-" + seed % 3 + "\"");
        String text = "Refunded %s; see ticket %s (wording %d)".formatted(field("cents", refund), field("id", ticket), seed);
        post(base + "/mail/send", about, "\"to\": \"customer@example.com\", \"text\": \"" + text + "\"");
        System.out.println(text);
    }
}
