package hypercube.cli.client;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Where one gateway listens.
 *
 * @param parameters Spark Connect's, each after a semicolon; they may hold a token, so only the address is ever shown
 */
public record GatewayUrl(String address, String parameters) {
    private static final Pattern FORM =
            Pattern.compile("(?:sc://)?((?:[\\w.-]+|\\[[\\p{XDigit}:]+])(?::\\d{1,5})?)/?(;.*)?");

    /** Reads {@code sc://a:15002,b:15002/;token=T}. Parameters after the last gateway serve those that have none. */
    public static List<GatewayUrl> parseAll(String text) {
        var urls = Arrays.stream(text.split(",", -1)).map(GatewayUrl::parse).toList();
        var common = urls.get(urls.size() - 1).parameters;
        return urls.stream()
                .map(url -> url.parameters.isEmpty() ? new GatewayUrl(url.address, common) : url)
                .toList();
    }

    private static GatewayUrl parse(String text) {
        var parts = FORM.matcher(text.strip());
        if (!parts.matches()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "'%s' is not a gateway. Write --connect sc://host:port, with commas between several."
                            .formatted(text.replaceAll(";.*", "")));
        }
        return new GatewayUrl(
                parts.group(1), Optional.ofNullable(parts.group(2)).orElse(""));
    }

    /** Adds the token, unless there is one already. */
    public GatewayUrl withToken(String token) {
        return parameters.contains(";token=") ? this : new GatewayUrl(address, parameters + ";token=" + token);
    }

    String text() {
        return "sc://" + address + (parameters.isEmpty() ? "" : "/" + parameters);
    }

    @Override
    public String toString() {
        return address;
    }
}
