<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>tideline</groupId><artifactId>tideline</artifactId><version>0.5.1</version></parent>

  <artifactId>tideline-client</artifactId>
  <description>The Java client.</description>

  <properties>
    <!-- Applications run on older Javas than replicas do. -->
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>

  <dependencies>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>org.apache.httpcomponents.client5</groupId><artifactId>httpclient5</artifactId><version>5.6.5</version></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The pom that is shipped and installed has no parent, since an application has none of our other poms. -->
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>flatten-maven-plugin</artifactId>
        <version>1.7.3</version>
        <configuration>
          <outputDirectory>${project.build.directory}</outputDirectory>
          <flattenedPomFilename>pom.xml</flattenedPomFilename>
        </configuration>
        <executions>
          <execution><phase>prepare-package</phase><goals><goal>flatten</goal></goals></execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
