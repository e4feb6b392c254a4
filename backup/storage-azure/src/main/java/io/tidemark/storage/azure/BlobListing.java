package io.tidemark.storage.azure;

import io.tidemark.api.UnavailableException;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.rest.RestApi.Page;
import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Parses the response of List Blobs. */
final class BlobListing {
  static final String HIERARCHICAL_NAMESPACE_MESSAGE =
      "the Azure storage account has a hierarchical namespace, which does not list objects in name order; use an account without one";

  private static final Set<String> FIELD_NAMES =
      Set.of("Name", "Content-Length", "Last-Modified", "ResourceType", "NextMarker");

  private BlobListing() {}

  static Page parsePage(byte[] document) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    List<ObjectSummary> objects = new ArrayList<>();
    List<String> prefixes = new ArrayList<>();
    Map<String, String> fields = new HashMap<>();
    try {
      XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(document));
      while (reader.hasNext()) {
        reader.next();
        if (reader.isStartElement() && FIELD_NAMES.contains(reader.getLocalName())) {
          fields.put(reader.getLocalName(), reader.getElementText());
        } else if (reader.isEndElement() && reader.getLocalName().equals("Blob")) {
          objects.add(takeObject(fields));
        } else if (reader.isEndElement() && reader.getLocalName().equals("BlobPrefix")) {
          prefixes.add(takeField(fields, "Name"));
        }
      }
    } catch (XMLStreamException | NumberFormatException | DateTimeParseException e) {
      throw new UnavailableException("the listing is malformed: " + e.getMessage(), e);
    }
    // The last page has an empty marker, so another document never counts as the end.
    return new Page(objects, prefixes, takeField(fields, "NextMarker"));
  }

  private static ObjectSummary takeObject(Map<String, String> fields) {
    if ("directory".equals(fields.remove("ResourceType"))) {
      throw new StorageAccessException(HIERARCHICAL_NAMESPACE_MESSAGE, null);
    }
    return new ObjectSummary(
        takeField(fields, "Name"),
        Long.parseLong(takeField(fields, "Content-Length")),
        DateTimeFormatter.RFC_1123_DATE_TIME.parse(
            takeField(fields, "Last-Modified"), Instant::from));
  }

  private static String takeField(Map<String, String> fields, String name) {
    String value = fields.remove(name);
    if (value == null) {
      throw new UnavailableException("the listing has no element " + name);
    }
    return value;
  }
}
