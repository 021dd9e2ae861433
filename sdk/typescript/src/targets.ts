// The addresses that a client calls, each with its pool of HTTP/1.1 connections.
import { X509Certificate } from "node:crypto";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { join } from "node:path";
import tls from "node:tls";
import { urlToHttpOptions } from "node:url";

import { describeError } from "./error_codes.js";
import { InvalidArgumentError, PermissionDeniedError } from "./errors.js";

const systemSocket = "/run/tine/tine.sock";
const devSocket = "/var/lib/tine-dev/nodes/host0/tine.sock";
const maxSocketPathBytes = 107;
// The CA bundles of Debian, Red Hat, SUSE, and Alpine or macOS.
const systemBundles = [
  "/etc/ssl/certs/ca-certificates.crt",
  "/etc/pki/tls/certs/ca-bundle.crt",
  "/etc/ssl/ca-bundle.pem",
  "/etc/ssl/cert.pem",
];
const poolOptions = { keepAlive: true, keepAliveMsecs: 5000, maxFreeSockets: 64, noDelay: true };

export interface Target {
  description: string;
  isGateway: boolean;
  pathPrefix: string;
  options: Omit<http.RequestOptions, "headers"> & { agent: http.Agent; headers: Record<string, string> };
}

export function findSocket(): string {
  return process.env.TINE_SOCKET || (!existsSync(systemSocket) && existsSync(devSocket) ? devSocket : systemSocket);
}

export function createSocketTarget(socketPath: string): Target {
  if (Buffer.byteLength(socketPath) > maxSocketPathBytes) {
    throw new InvalidArgumentError(`socket ${socketPath}: a socket's path is limited to ${maxSocketPathBytes} bytes`);
  }
  const options = { socketPath, agent: new http.Agent(poolOptions), headers: { host: "tine" } };
  return { description: `the host daemon at ${socketPath}`, isGateway: false, pathPrefix: "", options };
}

export function createGatewayTargets(endpoint: string, token: string, caFile: string): Target[] {
  // trim also removes a BOM.
  const urls = endpoint.split(",").map((text) => parseEndpoint(text.trim()));
  const issuer = parseIssuer(token.trim());
  const ca = caFile ? readAuthorities(caFile) : [...readSystemAuthorities(), issuer];
  const secureContext = tls.createSecureContext({ ca });
  const agent = new https.Agent({ ...poolOptions, secureContext, rejectUnauthorized: true });
  const headers = { authorization: `Bearer ${token.trim()}` };
  return urls.map((url) => {
    const { protocol, hostname, port } = urlToHttpOptions(url);
    return {
      description: `the gateway at ${url.origin}`,
      isGateway: true,
      pathPrefix: url.pathname.replace(/\/$/, ""),
      options: { protocol, hostname, port: port ?? 443, defaultPort: 443, agent, headers },
    };
  });
}

function parseEndpoint(text: string): URL {
  if (!URL.canParse(text) || new URL(text).protocol !== "https:") {
    throw new InvalidArgumentError(`endpoint ${JSON.stringify(text)}: expected a URL such as https://HOST:7420`);
  }
  return new URL(text);
}

/** Returns the PEM certificate of the CA that has signed token, from the header "x5c" of RFC 7515. */
function parseIssuer(token: string): string {
  if (!token) throw new PermissionDeniedError("a gateway needs a token: set TINE_TOKEN");
  try {
    const encodedHeader = /^([\w-]+)\.[\w.-]+$/.exec(token)?.[1] ?? "";
    const header = JSON.parse(Buffer.from(encodedHeader, "base64url").toString()) as { x5c: [string] };
    return new X509Certificate(Buffer.from(header.x5c[0], "base64")).toString();
  } catch (cause) {
    throw new PermissionDeniedError("the token is not one that `tine token create` printed, or is incomplete", {
      cause,
    });
  }
}

function readAuthorities(path: string): string {
  try {
    const text = readFileSync(path, "utf8").trim();
    new X509Certificate(text); // createSecureContext would ignore a file with no certificate.
    return text;
  } catch (cause) {
    const message = `read the gateway's CA from the PEM file ${path}: ${describeError(cause)}`;
    throw new InvalidArgumentError(message, { cause });
  }
}

/** Reads the system's CAs, which SSL_CERT_FILE and SSL_CERT_DIR replace. Node.js 20 has no function for that. */
function readSystemAuthorities(): string[] {
  const { SSL_CERT_FILE: file, SSL_CERT_DIR: directories = "", NODE_EXTRA_CA_CERTS: extraFile } = process.env;
  const paths = directories
    .split(":")
    .filter((directory) => existsSync(`${directory}/`) && directory !== "")
    .flatMap((directory) => readdirSync(directory).map((name) => join(directory, name)));
  return [file || systemBundles.find((path) => existsSync(path)), extraFile, ...paths].flatMap((path) => {
    try {
      return path ? [readFileSync(path, "utf8")] : [];
    } catch {
      return []; // A container may have none.
    }
  });
}
